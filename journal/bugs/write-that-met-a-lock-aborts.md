# A write that met a lock aborts a transaction that missed nothing (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With no fault, transactions ended with "a write had to wait for a lock, and a call that ran beside it used the same key", which the manual does not allow.
- **Cause:** The runtime knows that the call overlapped the write, and not whether it came before the write had arrived. That is the cost of [an earlier fix](remote-put-waits-under-mutex.md).
- **Test:** `TestAWriteThatMetALockAbortsNoCallThatHasSeenIt` is expected to fail.
