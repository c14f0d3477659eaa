# Slow names, machines that nobody can call, and datagrams on bad paths

Each figure is from one to three runs in network namespaces on a busy host.

## Slow name servers

With the first of two name servers dead, a lookup took 5 s. Replicas gave each dial 2 s, and giving up cancelled the lookup, so no dial ever succeeded and no group could elect a leader.

| Option | Verdict |
| --- | --- |
| Longer limits on dials | Not built. Every election would wait 5 s, and the limits exist to get past a partition quickly |
| Ask all name servers at once | Not built. It needs a resolver of our own, and does nothing when all are slow |
| A cache with a lifetime | Not built. Go's resolver gives no TTL, and any lifetime delays a changed address |
| **Always look up, and use the last answer after 50 ms (kept)** | A healthy name server is never second-guessed, and a slow one delays only a process's first dial of a name. None of 200 requests failed 30 s after the leader's restart |

An old answer is safe only because [connections prove whom they reached](identity.md). Since we now dial addresses and not names, the race between a host's
addresses is ours too. That also ended a fault of mixed families: a member that listened on an IPv4 address dialled from it, and so could reach no IPv6 peer.

## A machine that nobody can call

A node whose name only it could resolve was `up`. Two drains succeeded onto it, and 58% of requests then failed.

| Option | Verdict |
| --- | --- |
| Believe the routers that call it silent | Not built. Once it has no work nobody calls it, so the evidence ends and it gets work again |
| The leading manager dials each node | Not built. The manager's network is not the peers', and each new leader would begin with a handshake for every node |
| **The node asks three others to call it back (kept)** | The verdict is in its status, so the managers keep no state. It listens for the moment on the port that its next process would get, so an unpublished range shows too |

It takes every witness to condemn a node. With a majority, a cut between two zones would have flagged some of each, changed their witnesses, and flapped. The price is that a fleet which is
split into two halves that cannot call each other may go unnoticed. A handshake that times out after the kernel has accepted is no evidence, since overload must not take work from the machines that are left.

A node that cannot call out either would have a healthy gateway and no module to send to. So its health check fails while it is unreachable and its router lacks a module.

Processes were also advertised under their own ports when the node's was mapped. They now keep their distance from the advertised port.

## Datagrams

**The MTU.** A lane's size was fixed at its start, and an empty probe reopened it after every loss. So once a path's MTU fell, 6 calls of 20 took 100 to 350 ms, for good. Now the size
is read from TCP before each probe, fragments are forbidden, and whatever could open the lane is padded to full size. No call of 20 was slow. The padding's offset is negative,
so it ends at 0 and a receiver of v0.6.0 takes it for bytes that it has had.

**Bursts.** Five calls of 12 KB crossed a link of 10 Mbit/s with a queue of 30 KB, every 1.5 s.

| Lane | TCP | Packets dropped | Worst call, ms |
| --- | --- | --- | --- |
| 64 KiB at once, as in v0.6.0 | BBR | About 33% | |
| A congestion window | BBR | 14% | 227 |
| The same, and no batch over half the window | BBR | 19%, 21% | 89, 56 |
| None | BBR | 18% | 57 |
| 64 KiB at once | Reno | 2.8% | 242 |
| **A window, and no batch over half of it** | **Reno** | 0.6% | 51 |
| None | Reno | 0.7% | 50 |

**A wrong guess.** We blamed the lane for all of the loss, and the window seemed to fail. Most of it was BBR's, these hosts' default. v0.5.0 had done well because it replaced BBR by Reno for another reason, and that went
when datagrams came. The window removes the slow calls, and Reno the drops. Only connections with a lane are switched. The window is not paced, so a burst can be as large as the window. Its effect on a busy fleet's latency has not been measured.

**FIPS 140-only mode** forbids GCM with a nonce of the caller's, so such a process opens no UDP port.
