# A rollback refused the writes of the version that it adopted

- **Found by:** a model running the whole audit, whose `TestRollbackOvertakesADrainAndADeploy` failed 3 runs of 3.
- **How it showed:** With no fault, a slow request of a draining version failed with "version 4 may not write shared data before its cut".
- **Cause:** This was a regression from the fixes of the standby's writes. A process takes a rollback's number when the cut is logged, which is ahead of the cut.
  The gate judged a resumable module's write by that newest number, so the draining version could not write in between.
- **Fix:** Until the rollback's cut, the process works and writes under its former number, and the store alone judges that number.
  One function, `writerOf`, now tells both the gate and the store whose a write is.
- **What was rejected:** Letting the write through under the new number would take a fenced standby past the store's floor.
  Not taking the number until the cut would close the modules that had been woken for it.
- **Cost:** One more atomic load for a write.
- **Test:** `TestADrainingVersionWritesUntilTheCutOfTheRollbackThatAdoptsIt` failed before the fix. The audit's test passes.
