# postgres-statement-timeout-keeps-lock

**Found by** a model testing the PostgreSQL connector. With `statement_timeout = 1s`, a dead server's session kept the shard's lock for good.

**Cause.** A stalled holder is evicted only after a lock timeout, and the shorter timeout came first.

**Fix.** Each transaction turns `statement_timeout` off. The server's own deadlines bound it.

**Cost.** None.

**Test.** `TestAStatementTimeoutDoesNotHideTheLocks`.
