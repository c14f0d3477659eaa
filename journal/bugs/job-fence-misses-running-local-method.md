# A Job's fence missed a local method that was still running

- **Found by:** a model trying to break the fixes.
- **How it showed:** A Job gave up on a local call, its next run wrote, and the first method then overwrote that value.
- **Cause:** An earlier fix of this release took the caller giving up for the method returning.
- **Fix:** A local method of a Job's run counts as that run's until the method itself returns.
- **Cost:** One more check on a local call, which was not timed.
- **Test:** `TestAMethodThatItsJobGaveUpOnIsStillTheRuns`.
