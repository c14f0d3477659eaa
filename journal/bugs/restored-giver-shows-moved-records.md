# A restored PostgreSQL shard showed old copies of records that had moved

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model fixing [the loss of later writes](postgres-restore-during-shard-add-loses-later-writes.md), in the code and then with a test.
- **How it showed:** between a restore and the shard's first batch, a read of a moved key got the backup's record, although the new shard had
  confirmed a later write. That moment lasts up to 250 ms, or about 2 s if a server is silent.
- **Cause:** only a batch checks whether the rows have gone back, and in a move clients ask the giver first.
- **Fix:** if the shard is giving, or the client's map is later than its own, a read also reads the database's start and origin. It is refused,
  and so tried again, until a batch has checked those (`View.MayHaveGiven`). The verdict `Elsewhere` would not do: after a plain restart it
  would send the client to the new shard for slots that have yet to move.
- **Cost:** one more round trip to the database for each batch of reads, only during a move or a change of the map.
- **Test:** `TestARestoredGiverShowsNoMovedRecordBeforeItsFirstBatch`.
