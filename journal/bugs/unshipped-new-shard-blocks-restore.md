# unshipped-new-shard-blocks-restore

**Found by** a model testing backups.

**Symptom.** An added shard never reached the target, and the store was lost. The default restore was refused, and named no instant that worked.

**Cause.** The catalog knew only of shards that had shipped.

**Fix.** Each chain notes which shards have records, from the commit that first releases a slot to a new one. The note is put before that commit's segment. The latest instant, and so pruning too, respects the notes.

**Cost.** The leader parses each command that it ships. A backup that v0.7.0 wrote has no notes, and still needs `--at` in this case.

**Test.** `TestTheDefaultInstantIsFromBeforeAnAddedShardThatNeverShipped`, `TestTheLatestInstantIsBeforeAShardThatNeverShippedHadRecords`.
