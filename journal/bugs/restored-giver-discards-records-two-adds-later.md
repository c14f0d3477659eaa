# A restored shard discarded records, if two shards had been added after its backup

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model testing recovery.
- **How it showed:** Three shards shared a PostgreSQL instance, which was restored to when there was one shard with all 600 records. The move after
  `shard reset` deleted 89 of them.
- **Cause:** The restored shard repeats its moves one by one, so it gave the second shard all that a map of two gives it. `reset` had set that shard
  up with the map of three. It skipped the slots of the third and answered OK, and the giver discarded them.
- **Fix:** If the taker's map has later shards, the giver asks it which slots it keeps. It offers each of the others to the shard that would have
  had it next, and so on, and only then discards (`step.offer`, `shard.Onward`). The giver needs no new operation, so a taker of v0.5.0 will do.
- **Not taken:** Sending each slot straight to its owner in the latest map. A shard in between may still keep later records of that slot, and both
  would then own it. Resetting the second shard with the map of two would let slots move while `reset` works out which ones are kept.
- **Cost:** A giver that is several moves behind copies some records once for each, and waits for the later shards before it discards.
  An ordinary move makes no further call. A giver of v0.5.0 has the bug until it is upgraded.
- **Test:** `TestAGiverThatIsSeveralMovesBehindLosesNoRecord` and `TestNoSlotIsOfferedPastAShardThatKeepsIt`.
