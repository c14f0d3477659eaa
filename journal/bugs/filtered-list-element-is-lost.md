# An element that `down` left out was lost

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests. That closed what this entry left open, as `TestAnElementOrEntryThatDownLeavesOutIsRefused` shows.

- **Found by:** a model trying to break [the fix for conversions](up-without-previous-erases-field.md).
- **How it showed:** `down` hid the lines with a new `Refund` field, and `up` ignored `previous`. When the old version added a line, the refund was gone.
- **Cause:** A field counted as dropped only if `down` did not read it.
- **Fix:** [The types decide that now](widened-list-field-refuses-small-values.md), so the write of the refund is refused. Elements that a conversion
  leaves out by a field which both forms have are not noticed, and the manual says to put them back from `previous`.
- **Test:** `TestAnElementThatDownHidesByANewFieldRefusesTheWrite`.
