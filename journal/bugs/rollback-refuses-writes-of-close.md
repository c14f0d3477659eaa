# The writes of a slow `Close` were refused

- **Found by:** a model testing calls.
- **How it showed:** A drained machine's `Close` lost 188 of 300 writes when a deploy was rolled back meanwhile. In every rollout, `Close` also lost
  its writes after about 10 s of its 90.
- **Cause:** A stopping process was not given the number of the rollback that adopted it. And the old version's lease ended one lease after it was
  told to exit, whether or not it had.
- **Fix:** A stopping process takes the new number and policy for its writes. The old version stays leased and unfenced until every leased machine has
  closed its modules, or their 90 s are over.
- **Cost:** `deploy` and `rollback` wait for a slow `Close`, up to 100 s instead of 12 s. A build that was judged bad is still given one lease.
- **The case:** It gives no verdict as it stands, since its module is not `Resumable` and so closes everywhere at the deploy.
- **Test:** `TestAProcessThatIsAdoptedAsItStopsWritesUnderItsNewNumber` and `TestBlueMayWriteUntilItHasClosedAndNeverAfterTheRollout`.
- **Checked by** a model that wrote none of the fix. The case is outdated. A copy with `Resumable` passes but shows little, since its deploy now waits for `Close` before the
  rollback begins. No test had a real process take its new number. `TestADrainedMachinesCloseWritesThroughADeployAndItsRollback` does, and failed 3 runs of 3 without that.
