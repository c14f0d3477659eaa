# A Job's fence refused a module's flusher

**Superseded:** this fix let [a former run write](former-jobs-goroutine-writes.md), and has been deleted.

- **Found by:** a model trying to break the fixes.
- **How it showed:** While a timed-out method of a Job's former run went on, a flusher that another method of that run had started was refused its writes.
- **Cause:** This was a regression from [an earlier fix](job-fence-misses-running-local-method.md), which counted running methods for the whole run.
- **Fix:** Each local call of a Job gets a context of its own, which names the run exactly until that method returns, as a remote call's does. The count is
  gone.
- **What failed:** Two counts in turn stood in for this fact, and each was wrong in one direction.
- **Cost:** Two small allocations for each local call of a Job, and one lookup for a call that has other metadata.
- **Test:** `TestAFlusherWritesWhileAnotherMethodOfItsFormerRunGoesOn` failed before the fix.
