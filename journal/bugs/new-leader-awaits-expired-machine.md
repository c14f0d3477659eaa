# A new leader has a shard wait for an expired machine

**Found by** a model testing restarts of shards.

**How it showed.** A node was killed, the leading manager restarted just after its lease had ended, and then a shard restarted. The shard served nothing for the 60 s that it was watched, and `status` asked for the machine or `shard vouch`. It showed in 2 runs of 2, and not without the change of leader.

**Cause.** By reading, the roster keeps a holder for a lease after its end, and a new leader takes every logged holder as leased afresh.

**Fix.** A shard now [waits one lease at most](../silent-machines.md), whoever leads. `TestANewLeaderWaitsForAnExpiredMachineAtMostALease` tests it.
