# slow-table-creation-fails-shard-add

**Found by** a model looking for the cause of one lock timeout in `TestOnlyAPostgresShardThatHasGoneBackStops`. That run's log was gone, so this is the likely cause, and not a proven one.

**Cause.** Each new connection to an empty database creates the tables under one lock, and waited only a batch's 1.2 s for it. On a slow disk the server's
first batch could hold it for longer, and the probe of `shard add`, which is not repeated, then failed.

**Fix.** Creating the tables waits up to 30 s for the lock.

**Cost.** None.

**Test.** `TestAConnectionWaitsForAnotherThatIsSlowToCreateTheTables`.
