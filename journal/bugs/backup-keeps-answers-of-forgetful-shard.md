# A backup kept the answers to lost writes, if the shard had forgotten its neighbour

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model trying to break the fixes.
- **How it showed:** The first shard was restored to before the first `shard add` while a backup waited. After that backup was restored, 12 retries were told `done` for absent records.
- **Cause:** The shard took itself to be alone, so it had no loss to tell, and gave its snapshot before the managers corrected its map.
- **Fix:** A backup of several shards tries again while one's snapshot has a map of one shard. Refusing at the shard would have made a lone shard's backup wait for the managers.
- **Cost:** A backup that meets the first moments of the first `shard add` takes another attempt.
- **Test:** `TestNoBackupIsTakenWhileAShardHasForgottenItsNeighbour`.
