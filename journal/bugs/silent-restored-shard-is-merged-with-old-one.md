# A restored store that was silent for a moment was merged with a shard of the old one

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** Managers and store were restored from before a `shard add`. The restored shard paused before the first cut, and then 9 of 20 records
  came from the old second shard.
- **Cause:** The managers took the map that a node remembered if no known shard gave an account. That was meant for empty shards, and held for silent ones too.
- **Fix:** While any known shard is silent, the map is neither taken nor doubted, and there is no cut. `status` names the shard, and `shard add` and
  `shard forget` still work, since the shard may have moved or be gone for good.
- **Cost:** If a shard in the managers' backup is gone and every node has restarted, the operator must start it empty or run `shard add`.
- **Not taken:** Remembering that a map was once doubted is not enough, since a new leader would not know.
- **Test:** `TestASilentShardIsNotTakenForAnEmptyOne`.
