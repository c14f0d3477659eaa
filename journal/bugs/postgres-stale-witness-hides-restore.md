# postgres-stale-witness-hides-restore

**Superseded** by [generations](../generations.md), which replaced this fix.

**Found by** a model testing the PostgreSQL connector. One server was paused from before a base backup. The database and the other server were lost, the database started
from that backup, and retries were told `done` for 6 of 15 lost writes.

**Cause.** After a new start of the database, any server that had ever committed vouched for the rows, although it knew only of its own commits.

**Fix.** Every server must now vouch; see [the roll call](postgres-second-restore-replays-lost-write.md).

**What failed.** The first fix had each server tell another shard its latest committed time, four times a second. It missed the writes of the last 250 ms,
a witness that was restored too, a second restore and a lone shard, and was removed. Distrusting a server that was paused would miss one that was cut off.

**Test.** `TestAServerThatWasAwayCannotVouchForTheRows` and `TestARestoreOfOnlyTheLastBatchIsNoticed` (shard), and `TestAServerThatWasCutOffDoesNotHideARestore` (store).
