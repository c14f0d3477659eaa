# One verdict on a replica's health

**Problem.** `await`, `status`, the metrics and `replace` each asked whether a replica was *trusted*. That is a fact about safety: the replica holds
its own admission. A copy of the state holds that too, so a replica that was 100,000 entries behind and never caught up was "at work", and the next
restart that the manual allowed stopped its shard.

| option | |
| --- | --- |
| Withhold trust until it has caught up | Trust is never taken back, so one that falls behind later would still pass. It would also cost votes that are safe to count |
| A distance in entries | A busy shard logs in a second what the managers do in a day |
| The follower judges alone | Heartbeats tell it the commit index only as far as its own log goes, and it cannot see that its answers are lost |
| **Kept:** a lag in time. The leader judges each log and whether the group commits, each follower its own state and disk, and two flags carry that both ways | Every report reads `Status.Healthy`, or the leader's copy of it |

A lag is measured by noting the leading index, waiting until the trailing one reaches it, and taking the age of the *note*. Taking the time of the
arrival would make a replica that is a minute behind healthy for a moment in each minute.

A leader of v0.6.0 sets no flags. Its followers go by the commit index in its appends, and count as behind while a copy arrives and until an append follows it.

The gateways' own health check does not depend on the store. If it did, one shard that is down would take every route out of the load balancer.
