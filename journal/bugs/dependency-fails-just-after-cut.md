# Open: a good build is rolled back if a dependency fails just after its cut

- **Found by:** a model reviewing the tests that had changed.
- **How it showed:** In the model of the judge, a dependency that fails 0.3 s after the cut gets the build rolled back. It stood in v0.5.0.
- **Cause:** A build that uses up a pool with its first requests gives the same counts, and [the judge](../judging.md) must not leave that one serving.
- **Fix:** None. Only the rollback itself tells the two apart. Nothing is lost, and the deploy can be repeated.
- **Test:** `TestAGoodBuildStandsIfADependencyFailsJustAfterItsCut` is an expected failure.
