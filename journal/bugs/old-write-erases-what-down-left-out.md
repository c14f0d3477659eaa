# One write of the old version erased a list's element or an entry's field

- **Found by:** a model testing schema changes on a real cluster, with no fault.
- **How it showed:** `down` left a refund out of a list, and an old request then appended to the list, so the refund was gone. In a map, `up` took
  some entries from `previous`, and an old write outside the map erased a field of the others.
- **Cause:** The record had two writable forms, and the merge had to guess which parts of the newer one the conversion meant to keep.
- **Fix:** [A record has one form](../one-form.md). A write that `down` would lose part of is refused, and an added field is carried.
- **Test:** `TestAnElementOrEntryThatDownLeavesOutIsRefused` and `TestAFieldGoesWhereverAnOldWriteMovesItsStruct`.
