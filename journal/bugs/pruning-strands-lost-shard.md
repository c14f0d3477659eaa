# pruning-strands-lost-shard

**Found by** a model testing backups.

**Symptom.** One shard of two lost its disks, and stayed down for longer than the retention. The other deleted the last instant that both had, while `status` said "1 s old". No instant could be restored.

**Cause.** Each shard pruned by its own clock and its own chain. The managers left a silent shard out of the backup's age.

**Fix.** Pruning lists every shard, and keeps the last restorable instant up to the horizon and all later ones. It asks the function that gives a restore its default.
The managers cannot list the target, so they advance their figure only when every shard reports a base and more log. They log it every 3 s for a later leader.

**Cost.** Each shard lists all the shards' logs after each base, and reads back the base that becomes its oldest. The target grows while a shard is down.

**Test.** `TestALostShardAgesTheBackupAndHoldsBackItsPruning`. `TestPruningKeepsJustWhatTheRetentionNeeds` had required the bug, since its second shard was silent. That shard now ships up to the horizon.
