# postgres-template-restore-replays-lost-write

**Found by** a model testing the PostgreSQL connector. After a database was replaced by an earlier `TEMPLATE` copy, retries were told `done` for lost writes.

**Cause.** Such a copy keeps the transaction ids of its rows, and needs no restart, so none of the shard's signs of a loss showed.

**Fix.** The database's id is part of the lineage.

**Cost.** None.

**Test.** `TestACopyOfTheDatabaseHasAnotherLineage`.
