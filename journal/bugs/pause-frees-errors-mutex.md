# A pause frees an error's mutex in the middle of its copy

**Closed** by [declared errors](../declared-errors.md), which deleted the mechanism described below. The test is now `TestAnUndeclaredErrorIsNeitherReadNorLocked`.

- **Found by:** a model trying to break [the fix for cloned values](error-copy-adds-element-to-locked-list.md), which caused it.
- **How it shows:** After a pause of 1.2 s, a map that always sums to 2,000 arrived with another sum. That took from 1 to 37 pauses.
- **Cause:** A timer releases the mutex after a second, in case the field's method is waiting for it, and the copy goes on.
- **Why it is open:** There was no time to try a fix. Undoing the earlier one would bring back wrong values with no fault.
- **Lead:** Count only time awake, or discard what was copied once the timer has fired.
- **Test:** `TestAPauseDoesNotFreeAnErrorsMutexDuringItsCopy` is expected to fail.
