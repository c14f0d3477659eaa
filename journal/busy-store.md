# A store that is busy

**The question.** A review of v0.9.0 found that the store could not say "busy", so each layer took slowness for failure and sent more. It proposed that a shard refuse new work once its oldest job is 100 ms old.
[Pacing by the clients](slow-shard.md) had been built since. This entry settles what else is needed.

## The rule

**Only a gateway refuses, and only a request that has not begun. Everything behind it waits in its client, in a line that is bounded in number and in bytes.** A gateway has two signs that a shard is busy: its delay, and operations that keep finding no room.
Both end in `kv.ErrBusy`, which the HTTP client sees as a saturated refusal. No error whose outcome is unknown matches it.

A shard refuses only what it has no memory for, and never a commit, an abort, a resolution or a write in doubt. Its client then keeps its path, and tries again after 0.1 to 0.5 s, at random.
The refusal is an ordinary one with a fixed text, so a build of v0.9.0 reads it as it always did. No format changed.

| Option | Why not |
| --- | --- |
| The shard refuses by its queue's age | A starved host's queue is in its sockets, where it cannot see it. Builds of v0.9.0 would answer each refusal with a search and a resend |
| A full window refuses at once | An election fills it too, and an election must refuse nothing |
| A token bucket for all retries | The retries that remain wait for one search, which a link shares. A bucket would slow the return from every failover |
| Refuse an `Atomic` request whose write lies on the slow shard | Its handler has run, and "refused" promises that nothing has |
| Shed a route in proportion to a slow shard's share | That hurts the requests of 20 shards for one |

## The review's lists

| It found | Now |
| --- | --- |
| Any refusal is taken for a lost leader | `ErrBusy` is not. The other refusals do say that this server cannot serve |
| A shard holds 65,536 writes of any size | The last quarter is for those that finish work, and large ones have about 96 MiB. Pacing keeps the queue far shorter |
| Unlimited operations wait behind a client's 512 | They still do, but new keys are refused once they have waited a second for half a second. Large values have 8 MiB. They wait [while their line moves](bugs/burst-of-large-puts-is-refused.md), and [stop no higher priority](bugs/large-answers-refuse-critical-route.md) |
| Expired jobs have their rows fetched | They are dropped first |
| `Committed` polls every millisecond, and a blocked operation is resent without a pause | Both had been fixed. The poll backs off to 100 ms, and a blocked operation waits 100 ms in its shard |
| The ledger's loops have no jitter | Each try is a whole operation, which itself waits up to 10 s. Unchanged |
| Lock waiters, turn waiters and the resolver's rounds have no limit | Each is bounded by time, at 0.1 to 10 s, and by its callers' requests. Unchanged |
| Posted writes have no deadline | A posted claim is paced before it is sent, and a posted commit must pass. Unchanged |
| A retry that is told `running` is not measured | It is paced as new work is. The route's own rule still does not see it |

## What the failing case really showed

We expected the pacer to be too slow. The logs showed instead that the starved leader **kept the lead for all 30 s,** beside a follower that was well.
The managers gave up on its usage after 1.5 s, and so never moved it. The well follower stood for election twice a second, but the third server was starved too, and had just heard from the leader whenever it ran.

So each replica of a shard now notices its own stalls, as it does its disk's. After two of 0.3 s in a row it tells the others that it is unfit to lead. After three, a leader hands over to a follower that is fit, and so stays if all are starved.
It does not wait for the answers to its last proposals, which its successor has and will commit. The successor gives its election 1.4 s or more. With the usual 0.35 to 0.7 s the votes came too late, and three more elections followed.

**What failed.** At first the well follower asked the leader for its usage, and then for the lead, by the managers' own calls. That passed at half the rate. At the full rate, a new connection to a process that hardly runs took 4 to 6 s, or was lost.

Two of one shard's three servers ran for 3 ms in every 600, under 1,500 bookings a second. Everything shared two cores of a crowded host. About 5,000 requests touch the shard in each 10 s.

| Build | The fault lasts | Requests that were aborted, failed or unknown, in each run |
| --- | --- | --- |
| Before | 30 s | 4,915 |
| The follower asks | 30 s | 803, 75 |
| The same | 10 s | 1,509, 1,450, 1,612, 1,161 |
| The leader notices | 10 s | 0, 1,187, 0, 60, 1,099 |
| With a patient election | 10 s | 321, 1,608, 204 |
| **And no wait for answers (kept)** | 10 s | 0, 300, 412, 5 |
| The same | 30 s | 139, 829 |

**The case allows about 300, so it does not yet pass dependably.** In the last run 6% of the other requests were late too, and a fifth of those sent 5 s after the fault. The two cores were full in both of the last runs, and we have not tried more.

## What is left

- **The lead takes 2 to 5 s to leave such a leader,** and some of the transactions of those seconds run out of time.
- **A shard whose three servers all lack the capacity for its unpaced half** still [aborts bookings](bugs/slow-shard-aborts-what-it-should-refuse.md).
- **A request that is served may take over a second,** since one commit takes 0.6 s or more there. A refusal comes within 0.6 s.
- **A shard that has no leader is not busy.** Its operations wait their 10 s, so that a restart fails nothing. That includes one whose servers are all too starved to keep a leader.
