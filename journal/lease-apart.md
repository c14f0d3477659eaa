# A path of its own for the lease

**The problem.** Nodes lost their leases in collapses, when their packets were 3 to 5 s late. A review found by reading that nothing was reserved for a renewal.
A node that finds its leader silent begins a session by another path. That cancelled the renewals under way, and took a handshake and three exchanges before the next.
Each grant also waited for the gateway's mutex, with the keeper's held.

**The design.** A node opens a second connection to its leader, 2 to 4 s after a session is accepted, and renews there by `lease.RenewApart`. No session's end touches it.
The session carries renewals too until that connection has brought a grant, and whenever it is silent. So elections, tunnels and managers of v0.9.0 are met as before.
The gateway's rights are an atomic pointer, and only a change of version or of the cut's instant takes its mutex.

| Option | Why not |
| --- | --- |
| Find the leader separately for the lease | It doubles the standby connections to every manager, and the search in an election. |
| Grant apart for as long as the node asks | A rollout waits for the status of every node that has a lease. So the leader stops 10 s after the session's last word. |
| Publish grants outside the keeper's mutex | A request that confirms a recall must not leave before the gateway has given up its rights. |

**Cost.** The leader has one more connection for each node, and makes their handshakes in the seconds after an election. A node whose session alone is broken keeps its lease for 10 s longer, and its replicas count against limits for that time.

**What it does not do.** A renewal still waits in the machine's queue of packets, so one that is over 7 s late loses the lease. We did not reproduce a lost lease on the rig before the change, so its gain there is not measured. After it, a collapse of 10 s at three times the best rate ended no session and no lease, in one run.

**Tests.** `TestALeaseOutlastsItsSessionButNotForGood`, `TestTheSessionRenewsIfTheLeaderRefusesToApart` and `TestARenewalDoesNotQueueBehindRequests`.
