# A widened field of a list refused small values

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break [the fix for conversions](up-without-previous-erases-field.md).
- **How it showed:** After a change from `int` to `float64`, a write of 0.5 failed.
- **Cause:** A field counted as absent from the other form if blanking it changed nothing there, which also holds when it rounds to zero.
- **Fix:** The trial is deleted. Only the two types say whether a field is absent.
- **Test:** `TestAFieldOfAListThatIsWidenedOrRenamedRefusesNothing`.
