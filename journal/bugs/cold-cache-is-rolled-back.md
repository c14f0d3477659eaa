# A good build with a cold cache was rolled back

- **Found by:** a model, in an earlier round.
- **How it showed:** The slowness of filling a cache was taken for a slow build.
- **Fix:** Its case passes on the rebuilt code, in which slowness that shrinks is not blamed on the build.
- **Test:** `TestGoodBuildsAreCalledGood`, row "a cold cache".
