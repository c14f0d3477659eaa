# A run at full size that counts

**The problem.** None of the last four runs on 600 machines both passed and counted. Three had a client host that the hypervisor starved.

**The result.** Two runs counted, and no request failed without a fault in either. Direct, the booking's p99 through a rollout was **165 ms, or 1.65 times the limit.** Its median is 3.7 times the limit.
That run failed one rule of the trial, since [a replica caught up too slowly](bugs/returned-replica-catches-up-slowly.md) after its zone's return. The run behind the proxy passed, but had [two slow seconds after its cut](bugs/cut-overloads-a-few-processes.md).

**The questions that need many machines.**

1. Does a run count when a client host is starved, now that the others take over its traffic? One host has no hypervisor that starves it. A fifth of the fleet, on hosts of the same shape, is the least that has seven client hosts and several shards.
2. Which of a booking's steps make its median and its slowest 1% on such hosts, and does it help to keep calls off a starved owner of a key? The same fleet answers.
3. Do 600 machines carry 250,000 requests a second through a rollout and a zone's loss, within twice the hosts' limit? Only the full size has 60 hosts of the store, of which some are always starved.
4. What does each change to a [move of a lead](moving-a-lead.md) gain when a leader's host loses half its time? The simulation has no queue of packets from hundreds of clients, so the fifth of the fleet answers that too.
5. How does the booking's p99 through a rollout compare with v0.9.0's, and what does the shipped proxy gain? Seventy-two machines are the fewest on which three shards have hosts of their own at the target's load for each.

That entry answers the second and the fourth. [The summaries](runs/valid-full-size-run.txt) are kept. All the runs cost 702 core-hours, of which the two at full size took 514.

## Clients that cannot spoil a run

| Option | Why not, or the result |
| --- | --- |
| More and smaller client hosts | The test network delays packets beyond 256 hosts, and more hosts make a starved one likelier |
| Choose the calmest hosts beforehand | A bad spell lasts about 10 s, and can strike any host |
| Excuse one host | It loosens the rule |
| **A strained host gives its traffic to the others (kept)** | Each reports its lag and its stolen time four times a second. Poisson streams add up, so the fleet sees the same traffic |

The rule on late requests is unchanged, and a run must now also send 99.5% of what was due. One of seven client hosts was held to one core beside three busy loops for 25 s, and that run counted. So did all 14 others, in one of which the clients' hosts lost 17% of their time.
The clients' own round trip now comes mostly from calm hosts, while the limit is counted from all hosts. That flatters the ratio somewhat.

## The table

`larkspur-atomic.json` ran at `d4fb4ea7`, with TLS, on 600 machines of two cores in three zones. They were on 150 hosts, beside 20 shards of 20 million records on 60, three managers and 36 client hosts. The clients went straight to the gateways. It is one run.

| | half | 90% | the last, or p99 | the limit, and how it was counted |
| --- | --- | --- | --- | --- |
| **a booking through the rollout, ms** | 26 | | **165** | 7 and 100, for two and a half of the round trips that were measured in those seconds |
| a booking in the 20 s before | 24 | | 120 | 6 and 73, in the same way |
| a bare round trip, before and during it | 2.2, 2.3 | 6.0, 7.0 | 42, 57 | It is the hardware's |
| seven of those in series, which this layout needs | 21, 23 | 51, 63 | 129, 169 | The client's, three calls, and two writes of one and a half |
| **command to cut, s** | | | **17** | About 6, for 1.2 s of CPU and the 4 s that the slowest module takes to open |
| a machine has the binary, s | 2.3 | 2.6 | 5.1 | 0.2 s of CPU |
| its modules are open | 6.7 | 8.5 | 14.6 | 0.5 s more |
| it has connected to its peers | 11.2 | 11.6 | 15.0 | 0.5 s more |

| up to the 90%, the time went to | computing | sending | on disk | waiting, and for what |
| --- | --- | --- | --- | --- |
| the median booking on 120 machines, 18 ms from its gateway | under 2 | 7 between processes | 0.5 a sync, within the next column | 4.3 for the claim and 5.0 for the commit |
| a machine's part in the rollout, 11 s | 1.2 | within that | none | 2.5 paused by its own budget, and 7.0 for its modules, orders and other machines |
| the machines' cores, in the rollout | 19% in user code | 23% in the kernel | 0% | 50% idle, and 8% taken by the hypervisor |
| the store's cores | 13% | 18% | 1% | 63% idle, and 5% taken |

**Why the last were last.** The worst tenth of the gateways lost 37% of their time, and took in 74% of the steady bookings that lasted over 102 ms. In the rollout that share was 48%.
The last machine to open its modules had five times the usual CPU time for the same work, and was paused for 5.4 s. The rollout's worst second had a p99 of 364 ms, and came while the machines connected.

**A zone was cut off for a minute in a second rollout.** That failed 0.20 s of traffic, against a goal of under 0.2, and the last failure came after 4.2 s. The cut came after 30 s. The p99 was about 250 ms in most seconds of the loss.
It was over 1.6 s for four seconds, 42 s into it, and over 1.2 s for two after the zone's return. Neither was traced. So from 30 s on it was **8.8 times the steady p99,** where the goal is 1.5.

## Behind the proxy, and against v0.9.0

The same hosts then ran a rollout with HAProxy on each client host, and an empty store. The steady p99 was 83 ms against 120, though the bare round trip's was also lower, at 20 ms. The worst tenth of the gateways took in only 3% of the slow bookings.
But the two seconds after the cut had a p99 of 694 and 423 ms, and so that of the rollout was **260 ms.** The proxies made their hosts 62% busy, which probably explains a median of 30 ms.
Before the traffic began, the managers took one zone for lossy for half a minute. Its gateways then took a further minute to pass their health checks. The test network had missing links shortly before, so that may have been true.

On 72 machines at 30,000 requests a second, v0.9.0 and `f78d8287` took turns, with the same clients. No request failed. Each cell has the seeds 511, 512 and 513.

| | v0.9.0 | new | new, with a proxy on each client host |
| --- | --- | --- | --- |
| booking p50, ms | 26, 28, 30 | 24, 27, 24 | 22, 23, 26 |
| **booking p99 through the rollout** | 168, 297, 122 | **106, 111, 64** | **60, 46, 60** |
| the p99 of the 20 s before | 145, 249, 105 | 99, 82, 95 | 50, 55, 54 |
| the rollout's worst second | 496, 771, 161 | 189, 267, 96 | 226, 54, 93 |
| quote p99, over the whole run | 112, 139, 71 | 92, 84, 53 | 43, 35, 32 |
| command to cut, s | after the traffic, 26, 22 | 19, 19, 15 | 18, 15, 13 |
| the machines' time that was stolen, % | 16, 20, 10 | 17, 14, 9 | 11, 12, 7 |

So the p99 through a rollout is 0.63, 0.37 and 0.53 of v0.9.0's, and 0.36, 0.16 and 0.50 behind the proxy. The old code met worse hosts in the second turn. v0.9.0 was not run behind a proxy.
The first run of v0.9.0 failed the trial, since its deploy had not ended 45 s after the traffic.

## What stands in the way

1. **The median is seven round trips.** A booking's modules need 2,760 MiB, and a machine holds 1,600. One of them belongs to a key's owner, and one may run on only a tenth of the machines. So there are three calls in series, and the booking is within a fifth of that sum.
2. **The p99 is the starved gateways'.** Only the client's side can avoid them, as the proxy does.
3. **Bad seconds** now come from the cut and from a zone's loss and return, and no longer from the store's leaders. Those moved five times in the 115 s before the zone's loss.

**Wrong guesses.** We expected the proxy to give the best figure at full size, as it did on 72 machines. We also started the 186 hosts of clients and modules in two calls, which cost about 20 core-hours.
