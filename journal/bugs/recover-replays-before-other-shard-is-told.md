# A recovered shard served before the others knew of its loss

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model testing recovery.
- **How it showed:** One shard was recovered while another was down. Confirmed writes read as absent, and when the other returned, it replayed `done` for them.
- **Cause:** A shard reported its loss in the background, and a replay asks only the shards in PostgreSQL.
- **Fix:** A shard gives out no record, by a read, a write, a scan, a backup or a move, until every other has heard of its loss. That includes the time
  between a recovery and the first batch that notes it.
- **Cost:** A shard that has lost writes stays out of service while another shard is down. Two that both need `recover` do not block each other, since
  both still hear of losses.
- **Not taken:** Having each replay ask every shard would refuse all replays whenever any shard is down.
- **Not covered:** A server of v0.5.0 cannot be told, and is not waited for.
- **Test:** `TestARecoveredShardServesNothingUntilTheOthersKnow`.
