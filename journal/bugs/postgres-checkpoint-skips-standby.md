# postgres-checkpoint-skips-standby

**Found by** a model testing the PostgreSQL connector. A standby was named during a checkpoint, 200 writes were acknowledged with none connected, and a failover lost them.

**Cause.** The engine trusted its session's value of `synchronous_standby_names`. Commits wait only once the checkpointer has reloaded too.

**Fix.** After `COMMIT`, the engine reads how far the primary has flushed, and acknowledges once `pg_stat_replication` shows that much on enough synchronous
standbys. It refuses work at the start of a transaction if too few are connected. I looked for a proof that needs no grant. The wait event `SyncRep` is missed when
the standby is quick, slots need not exist, and a checkpoint that began after the reload can be five minutes away. So the role needs `pg_read_all_stats`.

**Cost.** A grant when upgrading. Each transaction reads the statistics views twice, and takes more round trips if others have written to the log meanwhile.
The figures are in [the costs of the fixes](../correctness-costs.md).

**Test.** `TestACommitThatDidNotWaitIsNotAcknowledged`, which freezes the checkpointer, and `TestARoleMustSeeItsStandbys`. `TestNoWriteIsDoneWithoutTheStandby` and
`TestPostgresCancelledWaitIsNotSuccess` now freeze the standby where they crashed it, since a crashed one gets writes refused before they can wait. Their checks are the same.
