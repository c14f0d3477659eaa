# A deploy on a busy machine refused the writes of `Close`

- **Found by:** a model that checked a record of requests against the promises.
- **How it showed:** A module stored 6,000 buffered events in `Close`, on a node that was 58% busy. Half or more got "this process has no lease", and the deploy succeeded. v0.7.0 did the same.
- **Cause:** The node held a leaving version to its CPU budget with SIGSTOP, down to 3 ms in every 150. The goroutine that takes new leases then waited behind `Close` for longer than a lease. The store's time limits ran on too.
- **Fix:** A process that may write is never stopped, nor put in the idle class. It is still charged to the budget, and still frees its memory in steps.
- **Not taken:** Ending the pauses when a lease is nearly over would have left transactions to miss their 5 s.
- **Cost:** A `Close` that computes, and the collection after it, now compete with requests. The figures for rollouts at peak were taken before this.
- **Test:** `TestOnlyAVersionThatCannotYetWriteIsStopped` and `TestAVersionIsInTheIdleClassOnlyWhileItCanWait`. Each had required the old rule, and was seen to fail once it required the new.
