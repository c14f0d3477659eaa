# Replays were refused while an embedded shard was added

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model running the whole audit, in which four tests failed for it.
- **How it showed:** With no fault, retries got 503 "may have lost writes" until the new shard had a leader.
- **Cause:** This was a regression from [noticing every restore of PostgreSQL](postgres-second-restore-replays-lost-write.md). A replay waits for each shard
  that is not known to be embedded, and a client learnt that only from a shard that served.
- **Fix:** It asks every server of such a shard what it is, and any replica can say.
- **Cost:** Nodes and processes may now ask a store server to describe itself. A gateway that has reached no server of some shard still refuses replays.
- **Test:** `TestReplaysDoNotWaitForAnEmbeddedShardThatHasNoLeader` failed before the fix.
