# A build that failed 0.3 s after its cut was taken for a failed dependency

- **Found by:** [a check of the judge's changed tests](../check-the-judge.md).
- **Cause:** v0.8.0 rolled back a good build whose dependency failed 0.3 s after the cut. To end that, the judge counted the requests of the first slot that went well, and ten for each machine made the verdict `doubtful`.
  A build that uses up a pool and then fails at once gives the same requests the same fates, so it went on serving.
- **Wrong guess:** That such a build mostly leaves its requests waiting, and that the two cases could be told apart.
- **Fix:** That count is deleted, and a clean start again needs a whole slot of 500 ms. A dependency seldom fails within half a second of a cut, and the rollback then costs one deploy. A broken build costs an outage.
  The store is no such dependency while the managers or enough machines see it fail.
- **Tests:** `TestABuildThatFailsOutrightAfterItsFirstRequestsIsUndone`, `TestAGoodBuildStandsIfTheStoreFailsJustAfterItsCut`, and "fails soon" in `TestEachKindOfBadBuildIsUndone`.
