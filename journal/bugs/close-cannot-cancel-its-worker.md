# Close could not cancel its own worker

- **Found by:** a model trying to break [a fix](context-of-open-ends-before-close.md), of which this was a regression.
- **How it showed:** `Close` cancelled a worker's context, and waited for its read to fail. The reads succeeded for 90 s, the process was ended, and 0 of 50 events were stored.
- **Cause:** Any ended context that came from `open` was accepted during `Close`, whoever had ended it, and for all the time that `Close` has.
- **Fix:** Only a context that ends just when that of `open` does is accepted, and for 30 s. One that the program can cancel behaves as in v0.7.0.
- **Not taken:** Going by the cause would still ignore a program's cancel that came after the runtime's.
- **Cost:** A timeout that `Close` puts on the context of `open` is refused again, unless it starts from `context.WithoutCancel`.
- **Test:** `TestTheContextOfOpenCanWriteUntilCloseReturns`.
