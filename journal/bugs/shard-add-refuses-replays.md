# Adding a PostgreSQL shard refused retries

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** As `shard add` began, each retry of a done request waited 1 s and was refused, with no fault.
- **Cause:** A replay waits 1 s for each PostgreSQL shard's word. A client waited 1.35 s before it took a blank server, in case another had the shard,
  and all of a new shard's servers are blank. The first shard also withheld its word until it had the new map.
- **Fix:** A client takes a blank server at once when every server has said that it is blank. A shard need not have heard of one that is still being added.
- **Cost:** None.
- **Test:** `TestAnswersAreReplayedWhileAPostgresShardAwaitsItsSetUp`.
