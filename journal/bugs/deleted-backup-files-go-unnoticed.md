# Deleted files of a backup went unnoticed

**Found by** a model that used the backup as an operator.

**How it showed.** A shard's files were deleted from the target. The shard shipped a new base, and two seconds later nothing showed a problem. Every earlier instant was gone.

**Cause.** The only measure was the age of the latest instant, and the managers never see the target.

**Fix.** A shard lists the target after each base and pruning, and the first shard also does so for 1% of the time. It reports the oldest instant and the periods that the target holds.
The managers log those, with what the shards have shipped since. If a listing lacks any of that within the retention, they keep the condition `backup_lost`. Pruning deletes nothing within the retention, so it needs no exception.

**Rejected on paper.**

- To watch only the oldest instant. Deleting some log in the middle loses hours and does not move it.
- To let each shard report its own oldest base. An added shard has a late one and loses nothing, and nobody would look after a removed shard's files.
- To go by names alone. With only `files/` deleted, every base is still listed. So a listing reads each base's list of files.

A listing cannot see damaged content. So a shard also keeps the time at which its audit last found any, and that raises the same condition.

**A false alarm in the first version.** Restores under load raised the condition after a shard's removal. The managers took all since the remaining shard's base for held, though the removed one's base was 31 ms later.
They now add only what follows the periods that they have. `TestARemovedShardIsNoLossOfTheBackup` failed without that.

**Cost.** The listings. A large target takes minutes, so an old file's loss may show only hours later. The files that the latest instant needs are still checked every 5 s.

**Test.** `TestDeletedFilesOfABackupLeaveANotice` deletes five kinds of file and changes the managers' leader. `TestPruningMovesTheOldestInstantAndIsNoLoss` and `TestTheNoticeOfALossEndsWithTheRetention` check the other side.
