# A Job's fence missed a method that its worker had called

- **Found by:** a model trying to break the fixes.
- **How it showed:** A Job's goroutine called a local method, and the run returned without waiting. The method then overwrote the next run's write.
- **Cause:** The [last fix](job-fence-misses-running-local-method.md) counted only the methods that the runtime had put on a goroutine of their own.
  The program's own goroutines outlast a run in the same way.
- **Fix:** The count moved to the one place where every local call that can outlast its request is counted.
- **Cost:** One lookup in the metadata for such a call. A plain call pays nothing.
- **Test:** `TestAMethodThatAJobsWorkerCalledIsStillTheRuns` failed before the fix.
