# Open: a wait that has ended counts towards a deadlock

- **Found by:** a model testing the fixes for deadlocks.
- **How it shows:** A transaction's take waits, and gets its unit. Another holder of that counter later waits, for that transaction or for the counter, while an older one waits for it. It is aborted, and writes nothing.
- **Cause:** A pending row names the key for which its transaction last waited, and nothing clears that.
- **Fix:** None has been tried. The waiter could clear the note, at the cost of a write after each long wait.
- **Test:** `TestAWaitThatHasEndedIsNoDeadlock` is an expected failure, and showed it in 20 of 20 runs with the race detector under load.
