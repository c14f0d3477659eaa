# postgres-server-serves-foreign-database

**Found by** a model testing the PostgreSQL connector. A production server that was restarted with staging's connection string served production from staging.

**Cause.** A server remembered its database only in memory, and the database did not name its cluster.

**Fix.** The table `placewell_owner` names the cluster, and every transaction checks it. An existing database is stamped by the first upgraded server that reaches it. It is a
table of its own because adding a column would wait for every open snapshot. The format stays 1, since older servers misread nothing.

**Cost.** A copy of a database needs one `UPDATE` before another cluster can use it. A database that no upgraded server has reached is not protected yet.

**Test.** `TestAnotherClustersDatabaseIsRefused`.
