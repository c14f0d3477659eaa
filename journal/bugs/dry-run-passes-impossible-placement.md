# A dry run passed a deploy that could not be placed

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** No machine had room for a module of known size. The dry run said that every check had passed, and the deploy was dropped.
- **Cause:** The dry run took one step of a new planner, which only begins to measure.
- **Fix:** It also places the modules at the sizes that they have in the serving version, and says that only the deploy measures them again.
- **Cost:** The dry run of a build that shrinks a module until it fits fails, although its deploy would succeed.
- **Test:** `TestARehearsalPlacesTheInheritedSizes`.
