# The continuous backup took in half of a file's restore

- **Found by:** a model testing restores saw the status, and a model that read the code found the rest.
- **How it showed:** `restore store FILE` was interrupted on shards that were being backed up. `status` said "1 s old", and the backup's latest instant had a part of the file.
- **Cause:** A shipper looked only at its start whether a restore held its shard, and no restore checked its instant for that.
- **Fix:** A shard ships nothing while it is held, and says so. An instant within a file's restore is refused, in backups of v0.7.0 too.
- **Cost:** None.
- **Test:** `TestTheBackupPassesOverARestoreFromAFile`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
