# A restore asked for `--accept-data-loss` after later disks were put back

- **Found by:** a model testing backups.
- **How it showed:** A shard returned with old disks and stopped. Its later disks were put back, and nothing was lost. A restore to before that still needed the flag.
- **Cause:** The old disks had begun a chain, which ended with their stop. No shard held that chain, so it might have been resumed.
- **Fix:** To resume it would have begun a generation. So it counts as complete while its shard has returned to an earlier chain, and serves in the same generation.
- **What failed:** The generation alone let a new, empty shard vouch for a lost one, as `TestABackupThatEndsWithAStopDoesNotVouchForALostShard` showed.
- **Cost:** None. The flag is still needed after a later reset or recovery, or if the restore is interrupted once it has stopped the shards.
- **Test:** `TestOldDisksThatNeverServedCostARestoreNoWrites`, which failed without the fix, and passed 20 times under the race detector on busy cores.
