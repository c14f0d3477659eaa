# A remote method's Put waited for a lock while it held a mutex

- **Found by:** a model trying to break [the fix for calls that miss a write](running-call-misses-a-write.md), from which this was a regression.
- **How it showed:** A method held its module's mutex over a `Put`, and two transactions each called it twice for one record. If the method was remote, the module stood still for 3 s, and one aborted.
- **Cause:** `awaitIfShared` waited until the write had its lock, and ignored the operation's context.
- **Fix:** The write returns as soon as it, or an earlier operation on its key, meets another transaction's lock, or its context ends. A process that works beside it could then miss it.
  So replies report such writes, and the transaction aborts if an overlapping call has used the key. Two `TakeOrAbort`s are spared, since their order does not matter.
- **Cost:** That abort, which needs a real wait for a lock and two processes at one key, comes even if the write was seen. A method's write waits 50 ms behind its handler's own blocked `Put`.
- **Not taken:** A fixed wait in place of the shard's answer. Each waiting transaction would hold the mutex for that long, so a queue of them would stall the module as before.
- **Test:** `TestAWriteThatReturnsAtOnceWaitsForNoOtherTransaction` was seen to fail, and so was `TestNoTransactionCommitsAfterMissingAWriteThatMetALock` without the abort. Both passed 20 runs with the race detector under load.
