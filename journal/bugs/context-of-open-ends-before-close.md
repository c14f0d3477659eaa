# The context of open ended before Close, and a last write was refused

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** A flusher kept the `ctx` of `open`, as the manual advised. Its last write was refused in 9 of 9 closes.
- **Cause:** That context is cancelled before `Close` runs, although the manual said that it lasts as long as the replica.
- **Fix:** It is still cancelled then, but calls, tables and tasks take it until `Close` returns or 30 s have passed. The first version of this had [two faults](close-cannot-cancel-its-worker.md).
- **Not taken:** Cancelling it after `Close` would hang every `Close` that waits for a worker which watches it.
- **Cost:** A worker that stops only when a write fails now runs for those 30 s, if its `Close` waits for it. In a build that was judged bad, that is longer than its `Close` may write. Every call and operation looks at its context once more.
- **Test:** `TestTheContextOfOpenCanWriteUntilCloseReturns`.
