# A shard that was added took the writes of a departed version

- **Found by:** a model reading the code.
- **How it showed:** A version above the floor had been fenced, and a shard was then added. It accepted that version's writes.
- **Cause:** Slots carried their giver's floor to the new shard, and not its fences. A sweep and the read of an index were checked only against the floor, too.
- **Fix:** A grant carries both, and those meet both. Only the grant has a test.
- **Cost:** One more field in a page of a move.
- **Test:** `TestAnAddedShardTakesTheFencesOverWithItsSlots`, which was seen to fail without the fix.
