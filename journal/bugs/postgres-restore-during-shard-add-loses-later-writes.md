# Writes made after a PostgreSQL restore were lost while a shard was being added

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model testing the store. v0.5.0 has it too.
- **How it showed:** a giving shard's database was started from a backup of before `shard add`, while the move ran. Of 1,279 writes that were
  confirmed afterwards, 89 were gone, and `status` showed no problem.
- **Cause:** the restored shard owned slots again that the new one had been granted, and in a move clients ask the giver first. It took their
  writes, moved the slots again, and discarded its copies. The new shard ignores records of slots that it owns.
- **Fix:** after any loss, a shard serves only the slots that the store's latest map leaves it (`View.serves`). It stores the number of shards,
  which it learns from its own map, the other shards and the managers. Slots never move back, so that number needs no clearing. Until the
  managers have given it the map again, it also turns away clients with a later one, as only a lone shard did before.
- **Cost:** after a loss in a move, the keys that have yet to leave that shard wait until they have moved, as after `recover`. A restart of
  the database that a server cannot vouch for counts as a loss. The row of losses has one more field; older rows still open.
- **Not taken:** giving up only the slots that the new shard says it owns. A grant may be on its way meanwhile, and pages that were loaded but
  not granted would bring back a record that was deleted after the restore.
- **The same mistake elsewhere:** after the move has ended, a client with an older map met it, and the same rule covers that. A restored taker
  loses no later write: it serves none of the slots that it has lost, and `status` asks for `shard reset`.
- **Tests:** `TestWritesOutliveTheMovesThatARestoredGiverRepeats`, `TestWritesOutliveTheRestoreOfATaker`,
  `TestARestoredGiverListsOnlyTheSlotsThatItKeeps` and `TestAnEarlierLossMakesNoKeyWaitForALaterMove`.
