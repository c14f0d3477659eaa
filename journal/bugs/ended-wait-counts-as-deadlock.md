# A wait that had ended counted towards a deadlock

- **Found by:** a model testing the fixes for deadlocks.
- **How it shows:** A transaction's take waits, and gets its unit. Another holder of that counter later waits, for that transaction or for the counter, while an older one waits for it. It is aborted, and writes nothing.
- **Cause:** A pending row names the key for which its transaction last waited, and nothing clears that.
- **Fix:** The waiter's client deletes the note 25 ms after a long wait has ended. That is one more write, for which nobody waits. A wait for a record's own lock needs none, so a busy record pays nothing.
- **Limit:** The note is as late as any message. A search within those 25 ms, or at a shard that is not yet upgraded, can still follow it.
- **Test:** `TestAWaitThatHasEndedIsNoDeadlock`, which was an expected failure, and `TestAWaitsNoteEndsWithTheWait` on a real server.
