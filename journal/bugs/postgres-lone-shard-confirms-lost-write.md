# A lone PostgreSQL shard confirms a lost write

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model trying to break the fixes.
- **How it showed:** With one shard and a second server that had not noticed the restore, a keyed request that outlasted it was told `done`.
- **Cause:** A lone shard had no witness, on the assumption that its answers are lost with its writes. Its claims are not.
- **Fix:** [The roll call](postgres-second-restore-replays-lost-write.md), which needs no other shard.
- **Cost:** That of the roll call. A lone shard keeps its answers, so only running requests become `unknown`.
- **Test:** `TestAServerThatWasCutOffDoesNotHideARestore`.
