# pgsilent

**Found by** a model checking v0.5.0 from outside. After a failover from a silent PostgreSQL primary, the shard stayed down for 16 s.

**Cause.** Connections that had timed out kept their places in the pool while the driver closed them.

**Fix.** They leave the pool at once. In the probe, writes were answered 1.2 to 2.7 s after the new primary had its standby.

**Cost.** None.

**Test.** `TestConnectionsToASilentPrimaryLeaveThePool`.
