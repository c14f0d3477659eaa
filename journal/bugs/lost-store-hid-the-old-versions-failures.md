# Fixed: a few machines without the store hid the old version's failures

- **Found by:** a trial on 600 machines. The store had been failing transactions for 33 s when a good build was cut to. The judge rolled that back, for failing 93% of a route "against 139 of 77,583".
- **Cause:** The baseline leaves out each slot in which any machine lacks the store, and among hundreds one nearly always does during such trouble. After the cut, those few machines excused only their own share.
  The cause comes from reading. The model gives the same verdict with it, and the trial was not run again.
- **Fix:** The share that was being lost in the last seconds is taken from all slots, so the verdict is `doubtful`.
- **Test:** `TestAFewMachinesWithoutTheStoreDoNotHideTheOldVersionsFailures`.
