# postgres-foreign-database-takes-shard-map

**Found by** a model testing the PostgreSQL connector. After 15 s with staging's connection string, production's managers kept staging's shard map for good.

**Cause.** The server served the map of whichever database it reached.

**Fix.** It now [refuses another cluster's database](postgres-server-serves-foreign-database.md), so it never reads that map.

**Cost.** None beyond that fix.

**Test.** `TestAnotherClustersDatabaseIsRefused`.
