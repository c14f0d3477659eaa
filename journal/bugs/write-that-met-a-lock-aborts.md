# A write that met a lock aborts a transaction that missed nothing (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With no fault, transactions ended with "a write had to wait for a lock, and a call that ran beside it used the same key", which the manual does not allow.
- **Cause:** The runtime knows that the call overlapped the write, and not whether it came before the write had arrived. That is the cost of [an earlier fix](remote-put-waits-under-mutex.md).
- **With no lock:** A call that has waited 50 ms for its caller's first write of a record presumes that the write has met a lock. So a starved process or a slow store gives the same abort, if that call writes the key and runs beside another. With the first write delayed by 100 ms, 22 of 30 runs of such a transaction were aborted. The shard would have to say whether the key is locked.
- **Test:** `TestAWriteThatMetALockAbortsNoCallThatHasSeenIt` is expected to fail.
