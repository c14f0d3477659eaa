# A call that was running missed a write that had returned

- **Found by:** a model reviewing a checker's reports. A `Put` or `Give` had returned, and a call in another process then found no record, or a shortage. All of 50 such transactions committed.
- **Cause:** Such a write returned before it reached its shard. Only a later call, or a reply, waited for it.
- **Fix:** It waits for its shard whenever another process may be at work: while a remote call runs, and in any method that another process has called.
- **Cost:** The writes of such a method go one after another, and no longer travel together. A method cannot know whether its caller has other goroutines.
- **Test:** `TestACallThatIsRunningSeesAWriteThatHasReturned` was seen to fail, and passed 20 runs with the race detector on a loaded host.
