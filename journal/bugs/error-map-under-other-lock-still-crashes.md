# An error's map under another lock could still crash its process

**Closed** by [declared errors](../declared-errors.md), which deleted the mechanism described below. The test is now `TestAnUndeclaredErrorIsNeitherReadNorLocked`.

- **Found by:** a model trying to break [the fix](error-with-nested-guarded-map-crashes.md).
- **How it showed:** A goroutine overwrote the entries of a `map[string]any` with values of several types. After millions of calls the process died
  of a fault. The same model saw that an error whose own mutex stayed held lost its fields, which v0.5.0 copied.
- **Cause:** Go clears a map's mark before it stores the value. A writer that is paused between the two words of an interface leaves it torn in both
  passes. The copy tried again until it got two equal passes, so it met such a moment in the end.
- **Fix:** A map that is once seen to change is never read again, so each map has one small chance to be met torn, and not one at every call. An
  error whose mutex stays held is copied without it.
- **What is left:** That one chance, and the same race on any other field. No copy can close it: a half-written string or interface looks like a whole
  one, and nothing says which lock guards it. Not to copy at all would break `errors.As` across processes. The manual's warning is back.
- **Test:** `TestAMapInTheMiddleOfAWriteIsLostAndEndsNothing` and `TestAnErrorWhoseMutexStaysHeldArrivesWhole`.
  `TestAValueThatIsHalfWrittenUnderAnotherLockIsNotCopied` is an expected failure.
- **Not taken:** I looked for a rule that reads only what is safe. A map that the method has just made looks the same as one that its module shares,
  so that rule copies no map, string or interface that no mutex of the error guards. That is nearly every error, and the manual of v0.5.0 promises
  them whole. Deleting entries.go alone would bring back the crash at most calls, since Go's check of a map cannot be recovered from.
- **Later:** A fault was recovered from only while a map was iterated, and not when its torn entry was followed. Now any fault in the copy loses the field
  (`TestAHalfWrittenValueThatPointsNowhereIsLost` ended the process before). A torn value that points to mapped memory is still copied wrongly, and the
  collector can still die of a torn pointer.
- **Why no fix is possible:** Take the expected-failure test, and a program whose map rightly holds "oldXYZ" and has no writer. All memory that the error leads
  to is the same in both, for as long as the writer is paused, so any copy treats them alike. The manual of v0.5.0 promises the second one whole. Stopping
  the world does not help, since it stops the writer in the same place. In plain Go, a caller that reads such an error's fields has the same race.
