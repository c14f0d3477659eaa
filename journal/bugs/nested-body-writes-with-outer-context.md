# A body that failed kept the writes that it made with the outer context

- **Found by:** a model's independent check of transactions, by reading.
- **How it showed:** The manual promises an error for the outer context. There was none if that context was in a transaction, as on any Atomic route, or came
  from `state.Outside`. `Atomically` then returned the body's error, which means that nothing was written, and the write was kept.
- **Cause:** The guard asked only whether a context was in some transaction, or had left one.
- **Fix:** It asks whether the context is in this body's part, or has left by an `Outside` other than the one that `Atomically` was given.
- **Cost:** One look in a map for each step of a transaction, in a program that uses `Atomically`.
- **Test:** `TestABodyCannotUseAnOuterContextOfAnyKind`.
