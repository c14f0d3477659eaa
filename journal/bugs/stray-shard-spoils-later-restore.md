# stray-shard-spoils-later-restore

**Found by** a model testing the fixes to backups and restores.

**Symptom.** A store was restored into one shard, by managers that did not know of its second. That one ran on and shipped. A later restore exited 0 with 123 of 200 records.

**Cause.** The stray shard had the store's number, and a restore took every chain that covered the instant.

**Fix.** Each chain notes the generations that its shard enters. A chain counts only until another, in a generation that it never entered, takes its place or does without its shard.

**Cost.** The stray shard still ships until its servers are stopped. Until then its chain is not pruned, and a restore needs `--accept-data-loss`.

**Test.** `TestAShardThatARestoreLeftBehindIsNoPartOfLaterInstants`.

**Second fix.** A model testing the upgrade found that instants from v0.7.0, which noted no generations, were still spoilt: `restore table` lacked 69 records. A restore now also
goes by the fetched rows. It leaves out a shard of an earlier generation that the latest one's map lacks. It refuses one that the map has, if that missed the others' restore.
`TestAStrayShardSpoilsNoBackupThatLacksNotes` failed without it.

The new tests passed 20 times under the race detector on busy cores.
