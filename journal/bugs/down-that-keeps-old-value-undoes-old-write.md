# An old write was undone where `down` kept the old value

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break the fixes.
- **How it showed:** `down` hid a new status, "held", by keeping the one from `previous`. The old version cancelled the order, and the new one still read "held".
- **Cause:** `mergeUp` guessed the form from before the write with `down`, which copied the write into it.
- **Fix:** [The guess is deleted](up-beside-rename-erases-field.md).
- **Cost:** None of its own.
- **Test:** `TestAnOldWriteReachesAFieldThatDownTakesFromPrevious` failed before the fix.
