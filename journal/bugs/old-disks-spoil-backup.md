# old-disks-spoil-backup

**Found by** a model testing backups.

**Symptom.** A shard returned with snapshots of its disks, and confirmed 200 writes. The backup verified, and restored 48 of them.

**Cause.** A chain was named by the replica group and its lineage, which old disks keep. The new history's segments had the numbers of the old one's, and the catalog dropped them.

**Fix.** A new leader lists the chain's end, and goes on only if its own log has the last command there. Otherwise it begins another chain, and both histories can be restored.
The same check covers a target that was changed, emptied or rolled back.

**Cost.** Each change of leader lists the chain's log once. A bucket lists only the end, but a directory is read whole, and the log waits for that.

**Test.** `TestAShardThatReturnsWithOldDisksBeginsAnotherChain`.
