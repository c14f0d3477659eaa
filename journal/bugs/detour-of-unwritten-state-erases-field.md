# A detour that no write made erased a new field

- **Found by:** a model trying to break the fix for old writes that end where they began.
- **How it showed:** `up` gave `Delivered` the default `Free+Held+Sold`, and the new version stored 12. The old one wrote {10 0 0}, {9 1 0} and {9 0 1}.
  The sum never changed, but `Delivered` then read 10. It needed no fault, and came with 1c9da97.
- **Cause:** The detour was the base with only the parts that came back, here {10 1 0}. The record never held that value, and its sum is 11.
- **Fix:** A detour is a list of whole values that the record held. A write adds the value that it replaces if it brings back a part that no listed value
  shows to have been away. So the merge gives up a stored part only if a real write affected it.
- **Cost:** A record may hold one more copy of the old form for each part that comes back, and the new version converts each on a read. A detour of
  several values is limited to 256 KiB. Past that, a further part that comes back counts as unaffected, so it gets its earlier detail back.
- **Not taken:** One whole value is not enough, because parts come back at different times. With no limit, a large map would grow by a copy for each
  entry until the old version's writes failed.
- **Test:** `TestOldWritesThatNeverChangeASumKeepTheFieldThatDefaultsToIt`. `TestASecondPartThatComesBackInALargeRecordRevivesNothing` shows the limit,
  and is expected to fail.
