# A removed shard went on writing to the backup

- **Found by:** a model testing continuous backup.
- **How it showed:** Servers that were left running put a segment each second, even after `backup stop`, since the managers no longer speak to them.
- **Fix:** A shard's backup ends with the segment that has the loss of its last slot. Its rows say so, so no later leader starts again.
- **Test:** `TestARemovedShardThatRunsOnWritesNothingToTheBackup`.
