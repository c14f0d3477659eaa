# `status` advised a reset or a recovery after an interrupted restore

- **Found by:** a model that killed a restore on a real cluster.
- **Cause:** The advice was inferred from the shards, and one that a restore has emptied looks like one that has lost its disks.
- **Fix:** The command tells the managers before it stops a shard. They log that, and keep it until the next generation.
- **Test:** `TestStatusAdvisesOnlyToRepeatAnInterruptedRestore`.
