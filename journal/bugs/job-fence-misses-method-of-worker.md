# A Job's fence missed a method that its worker had called

- **Found by:** a model trying to break the fixes.
- **How it showed:** A Job's goroutine called a local method, and the run returned without waiting. The method then overwrote the next run's write.
- **Cause:** The [last fix](job-fence-misses-running-local-method.md) counted only the methods that the runtime had put on a goroutine of their own.
  The program's own goroutines outlast a run in the same way.
- **Fix:** I first counted more calls, which widened [the opposite error](job-fence-refuses-modules-flusher.md). That file has the fix for both, and its cost.
- **Test:** `TestAMethodThatAJobsWorkerCalledIsStillTheRuns` failed before the fix.
