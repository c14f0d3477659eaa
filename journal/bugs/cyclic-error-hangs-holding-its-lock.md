# Copying an error with a cycle hung, and held the program's mutex

- **Found by:** a model trying to break the fixes.
- **How it showed:** An error pointed to an account with a mutex, whose cards pointed back. The call never returned, and other requests hung on that mutex.
- **Cause:** This was a regression from [copying past a held mutex](error-map-under-other-lock-still-crashes.md). The copy waited 50 ms at each turn of the
  cycle for the mutex that it held itself.
- **Fix:** It follows each pointer once. I also made it wait 50 ms in all for a field, which [was wrong](error-copy-skips-busy-mutexes.md).
- **Cost:** None.
- **Test:** `TestCopyingAnErrorDoesNotWaitForItsOwnHold` failed before the fix.
