# postgres-subscriber-counts-as-standby

**Found by** a model testing recovery. With `*` as the list and the standby down, a logical subscriber confirmed 20 writes, and a failover lost them.

**Cause.** Any list that was not empty passed the check.

**Fix.** Only a sender with no database, whose receiver replays the log, counts as a standby. Refusing `*` would have stopped working installations, and would have missed a subscriber that is named.

**Cost.** That of [postgres-checkpoint-skips-standby](postgres-checkpoint-skips-standby.md).

**Test.** `TestALogicalSubscriberIsNoStandby`.
