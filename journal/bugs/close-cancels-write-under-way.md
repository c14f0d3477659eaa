# A write that was under way as Close began was cancelled

- **Found by:** a model trying to break [a fix](context-of-open-ends-before-close.md).
- **How it showed:** A flusher's open transaction aborted as its module began to close, and 43 of 1,553 events were lost.
- **Cause:** The context of `open` was replaced only in operations that began after `Close` had.
- **Fix:** It is replaced in every operation.
- **Cost:** A local call with that context runs on a goroutine of its own.
- **Test:** `TestTheContextOfOpenCanWriteUntilCloseReturns`.
