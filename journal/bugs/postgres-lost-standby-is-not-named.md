# postgres-lost-standby-is-not-named

**Found by** a model testing the PostgreSQL connector. With the only standby down, `status` and the logs showed only timeouts.

**Cause.** The engine read the setting, and not whether a standby was connected.

**Fix.** A transaction and a new connection are refused if too few synchronous standbys are connected, and the refusal reaches `status` and the log. A standby that is connected but silent is named in the commit's timeout, until PostgreSQL drops it.

**Cost.** That of [postgres-checkpoint-skips-standby](postgres-checkpoint-skips-standby.md).

**Test.** `TestALostStandbyIsNamed`.
