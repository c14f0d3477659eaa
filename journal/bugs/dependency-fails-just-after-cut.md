# A good build was rolled back when a dependency failed 0.3 s after its cut

- **Found by:** the judge's model.
- **Cause:** A clean start needed one whole slot of 500 ms, however many requests had gone well in it.
- **Fix:** If requests fail outright, the judge counts those of the first slot that went well. Ten for each machine make the verdict `doubtful`. A build that uses up a pool mostly leaves its requests waiting, and is
  still rolled back. One that fails outright after its first tenth of a second is now only `doubtful`, as one that does so after half a second was before. [The design](../sequential-judge.md) has the alternatives.
- **Test:** `TestAGoodBuildStandsIfADependencyFailsJustAfterItsCut` and `TestABuildThatUsesUpAPoolWithItsFirstRequestsIsUndone`.
