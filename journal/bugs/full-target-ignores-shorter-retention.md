# A shorter retention did not free a full target

- **Found by:** a model trying to break [the target's record of orders](second-restore-confirms-stale-retention.md), which caused it.
- **How it showed:** The target filled up, and `backup start --retention 1m` deleted nothing.
- **Cause:** Pruning went by the target's latest order if that was longer, and the full target could not take the new one.
- **Fix:** Only an order that is later than the shard's own counts.
- **Cost:** None.
- **Test:** `TestAShorterRetentionPrunesThoughTheTargetCannotNoteIt`, which failed without the fix, and passed 20 times under the race detector on busy cores.
