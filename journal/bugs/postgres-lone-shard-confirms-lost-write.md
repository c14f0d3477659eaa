# A lone PostgreSQL shard confirms a lost write

- **Found by:** a model trying to break the fixes.
- **How it showed:** With one shard and a second server that had not noticed the restore, a keyed request that outlasted it was told `done`.
- **Cause:** A lone shard does not report its losses, on the assumption that its answers are lost with its writes.
- **Fix:** None yet.
- **Cost:** Open.
- **Test:** None yet.
