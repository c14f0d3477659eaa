# A restore that was killed while it emptied the servers could not be repeated

- **Found by:** a model that killed the command on a real cluster.
- **How it showed:** The command was killed 0.1 s after "replacing the shards". Each repeat said that shard 1 does not answer, and the store stayed down.
- **Cause:** A restore required each shard to serve or be wholly empty, and its own steps pass through neither: some servers are empty, and others have the old state or wait for a copy of it.
- **Fix:** With `--replace`, it also replaces a shard whose servers all run, if one is empty and none leads.
- **Test:** `TestAContinuousBackupIsRestoredOverAShardThatHasNoMajority`.
