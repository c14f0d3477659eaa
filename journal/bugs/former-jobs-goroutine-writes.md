# A former Job's goroutine went on writing

- **Found by:** a model reading the manual, which admitted it.
- **How it showed:** A job called a method, which left a goroutine with its context. That goroutine could overwrite the next run's records.
- **Cause:** A method's context ceased to name the run once the method had returned, so that a flusher which the method had started on first use [would not be refused](job-fence-refuses-modules-flusher.md).
  That guessed that all such goroutines work for their module.
- **Fix:** A context names its run for good, and the code that took the name away is deleted. The context says whose the work is, so a flusher takes that of `open` or `Background`.
- **Cost:** A flusher that keeps a job's context is refused once the job has moved, with an error that says so.
- **Test:** `TestWhatAMethodStartsForAJobIsStillTheRuns` asserts the opposite of the test that it replaces. `TestAFlusherWithItsModulesContextOutlivesEveryRun` keeps the flusher's scenario.
