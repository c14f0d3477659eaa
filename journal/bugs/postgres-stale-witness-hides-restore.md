# postgres-stale-witness-hides-restore

**Found by** a model testing the PostgreSQL connector. One server was paused from before a base backup. The database and the other server were lost, the database started
from that backup, and retries were told `done` for 6 of 15 lost writes.

**Cause.** After a new start of the database, any server that has ever committed vouches for the rows, although it knows only of its own commits.

**Open.** Distrusting a server that was paused would pass the script, but one that was cut off from the database cannot tell that from a failover. Distrusting every server would end
all stored answers at each ordinary failover. What is left to try is a witness outside the shard: the leading manager could keep each shard's latest time.

**Test.** `TestAServerThatWasAwayCannotVouchForTheRows` is expected to fail.
