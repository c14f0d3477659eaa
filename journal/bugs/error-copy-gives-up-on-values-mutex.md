# A value in an error was read without its mutex after 50 ms

- **Found by:** a model trying to break [an earlier fix](error-copies-locked-mutex.md).
- **How it showed:** Another goroutine held an account's mutex for 100 ms, and the account arrived half updated.
- **Cause:** The copy gave the mutex up and read the fields, and the account's method then ran on that copy.
- **Fix:** [Its methods read the original](error-copy-adds-element-to-locked-list.md), and so wait for the mutex.
- **Cost:** The call waits for as long as the mutex is held.
- **Test:** `TestAValueIsReadOnlyOnceItsMutexIsFree` failed before the fix.
