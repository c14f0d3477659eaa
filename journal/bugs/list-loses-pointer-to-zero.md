# A pointer to zero in a list was not protected

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break [the fix for conversions](up-without-previous-erases-field.md).
- **How it showed:** A new `*int` of a list's elements was accepted when it pointed to 0, and an old write then made it nil.
- **Cause:** The check compared the leaves behind pointers, and skipped zeros.
- **Fix:** It compares each added field whole, by its encoding.
- **Test:** `TestAPointerToZeroInAListCountsAsSet`.
