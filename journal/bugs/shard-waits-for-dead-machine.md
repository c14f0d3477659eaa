# A restarted shard waited for ever for a machine that held no data

- **Found by:** models that tested ordinary faults and reviewed the known issues.
- **How it showed:** After a power cut, one node stayed off, or all returned under new names, and the shard took no write until `shard vouch`. So did one clean restart of a shard's leader, three seconds after a zone had died.
  By reading, a credential that may only remove machines could also end that wait.
- **Cause:** The shard waited for the word of every machine that had had a lease when it was last seen, unless that machine was listed as having left.
- **Fix:** It [waits one lease at most](../silent-machines.md), and the list of machines plays no part. A leader that restarts beside a follower that ran on takes the follower's word.
  After the power cuts the shard served in 13 s, and after the restarts within 2.2 s.
- **Tests:** `TestARestartedShardWaitsForASilentMachineOnlyForALease`, `TestARestartedShardWaitsOnlyForALeaseForAMachineThatRenewsButGivesNoWord` and `TestALeaderThatRestartsBesideAServerThatRanOnNeedsNoVerdict`,
  which were seen to fail without their rules. `TestARestartedShardGoesOnWithoutASilentMachine` runs on real processes.
