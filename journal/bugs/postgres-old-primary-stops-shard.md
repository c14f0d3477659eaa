# postgres-old-primary-stops-shard

**Found by** a model testing the PostgreSQL connector. After a failover the old primary booted, every connection went to it, and no write succeeded.

**Cause.** A new connection took the first writable host, and each timeout reset the pool to the same order.

**Fix.** A new connection passes over a host that lacks its synchronous standbys. An old primary that a standby still follows cannot be told from the true one, as the manual says.

**Cost.** One more query for each new connection.

**Test.** `TestAnOldPrimaryIsPassedOver`.
