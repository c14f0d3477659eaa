# expiry-blocks-restore

**Found by** a model testing expiry on real processes. If any table had an expiry, `restore store` was refused once a pass had met the empty shards.

**Cause.** Each pass ends by deleting its place, which is a record. That marked the shard as written to.

**Fix.** A walk's place does not count as a use of the shard.

**Cost.** None.

**Test.** `TestAPassOfExpiryLeavesAnEmptyStoreFitForARestore`.
