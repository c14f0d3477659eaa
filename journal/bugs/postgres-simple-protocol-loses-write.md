# postgres-simple-protocol-loses-write

**Found by** a model testing the PostgreSQL connector. With `default_query_exec_mode=simple_protocol`, a write was `done` when its standby was taken out of the settings, and a failover lost it.

**Cause.** `COMMIT` and the check after it travelled as one message, and PostgreSQL reloads its settings only between messages.

**Fix.** The engine replaces any mode but the default with `cache_describe`, which is safe behind a pooler. It also reads the standby's own position now.

**Cost.** That of [postgres-checkpoint-skips-standby](postgres-checkpoint-skips-standby.md).

**Test.** `TestTheQueryModeCannotHideALostStandby`.
