# An error whose mutex is held for over 50 ms can crash its process

**Closed** by [declared errors](../declared-errors.md), which deleted the mechanism described below. The test is now `TestAnUndeclaredErrorIsNeitherReadNorLocked`.

- **Found by:** a model trying to break [the fix for cloned values](error-copy-adds-element-to-locked-list.md), which brought it back. v0.5.0 has it too.
- **How it shows:** A writer held an error's mutex for 100 ms at a time, and changed the map of a field that marshals itself. The process died about 40 times in 30 s.
- **Cause:** The copy gives the mutex up, and runs the field's methods on the original all the same.
- **Why it is open:** There was no time to try a fix. Losing the field would also lose it for a method that returns with the mutex held, which v0.5.0 copies whole.
  Undoing the earlier fix would bring back wrong values with no fault and no writer.
- **Test:** `TestAFieldIsNotMarshalledWhileAWriterHoldsTheErrorsMutex` is expected to fail.
