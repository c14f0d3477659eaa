# An error's busy structs were read without their mutexes

- **Found by:** a model trying to break the fixes.
- **How it showed:** 26 of 30 calls returned half-updated accounts.
- **Cause:** This was a regression from [waiting 50 ms in all](cyclic-error-hangs-holding-its-lock.md). Once that had passed, every busy mutex was skipped.
- **Fix:** Each mutex is waited for on its own again. A field that has taken a second in all is lost.
- **Cost:** Copying an error can take that second for each field.
- **Test:** `TestAnErrorWithManyBusyMutexesArrivesRightOrNotAtAll` failed before the fix.
