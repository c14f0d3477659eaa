# A restore that ended before it stopped a shard was still reported as under way

- **Found by:** a model, by reading.
- **Cause:** A restore from a continuous backup announces itself just before it stops the shards, and only a new generation ended the announcement.
- **How it showed:** The store served, but `status` asked for the restore again. By reading, the judge also took that for an outage of the store, and so might excuse a bad release.
- **Fix:** An announcement only explains a fault or a silence, and is none by itself. It lapses after 30 s if every shard still serves, so that a later loss gets its own advice.
  A restore that was only paused for that long announces itself again before it empties a shard.
- **Test:** `TestARestoreThatStopsNoShardLeavesNoFault`.
