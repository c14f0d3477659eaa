# postgres-stale-witness-hides-restore

**Found by** a model testing the PostgreSQL connector. One server was paused from before a base backup. The database and the other server were lost, the database started
from that backup, and retries were told `done` for 6 of 15 lost writes.

**Cause.** After a new start of the database, any server that had ever committed vouched for the rows, although it knew only of its own commits.

**Fix.** Each server of a PostgreSQL shard tells another shard its latest committed time, four times a second. After a new start, the rows keep the time at which they
started until that shard has said what it last heard. A later time is a loss. A lone shard needs no witness, since its answers go back with its records.

**Cost.** Up to four small writes a second at the witness for each such server. After a restart, replays wait for the witness, and are refused after a second.
They used to go ahead after that second even if a shard had said that it had lost writes.

**What remains.** Two things still hide a restore when the servers that made the lost writes are gone: it loses only writes that were not yet reported, or the witness
is restored with it.

**Rejected.** Distrusting a server that was paused misses one that was cut off. Needing every server's word would end all stored answers whenever a database's host dies with
its server. The leading manager forgets at an election.

**Test.** `TestAServerThatWasAwayCannotVouchForTheRows` (shard), and `TestOnlyAPostgresShardThatMayHaveGoneBackEndsAnswers` (store), in which a restart must keep the answers.
`TestNoAnswerIsReplayedWhileARestartedShardWaitsForItsWitness` covers the refusal.
`TestARestoreOfOnlyUnreportedWritesIsNoticed` shows what remains, and is expected to fail.
