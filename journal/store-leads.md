# Which replica leads a shard

## The problem

On 300 machines, with 21 shards on 42 hosts, 18 leaders' hosts were 76 to 92% busy while most other store hosts were under 50%. One leader stayed on
a host that lost a quarter of its time to its hypervisor. `--prefer-lead` let an operator fix the leads in advance, which knows nothing of either.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Each shard decides alone, from loads in its heartbeats | Two shards that share hosts see the same idle one, and both move there. Stopping that needs random delays, and so slow moves |
| Equal counts of leads on each host | Hosts differ, and it does nothing about a slow one |
| Move when commits get slow | That also happens for a slow follower or network, and says nothing of where to go |
| **The leading manager reads every server's load, and moves leads by one rule** | No lead moves while the managers are down, which costs only speed |

The rule is in package `leads`. A server's load is its host's busy share, plus twice the share of its timers that ring over 1.5 ms late. A lead moves when the
follower's load, with the lead's CPU added, would be 0.15 under the leader's.

- **Late timers, and not the kernel's count of stolen time.** That count grows with a host's own demand, so a follower on a bad host looks well. It also misses quotas.
- **A lead counts as at least a quarter of an average host,** so that an idle store is spread too. I first added that amount to the measured CPU. On paper, a full host
  with one lead then looked no worse than a 70% busy one with two.
- **A host is an address.** The kernel's boot id would also join containers on one machine, but virtual machines that start from one snapshot may share it. Servers that
  share cores under different addresses all report the same busy share, so they cause no move.

## What went wrong

- **Best against worst.** At first a leader was judged by its best reading of 3.5 s, and a follower by its worst. With three shards on three addresses of a busy host,
  the leads took 33 s to spread in one run, and had not after 60 s in the next: the noise was as large as the difference. With medians of 12 s they took 17 to 18 s in three runs.
- **Stale medians.** In the simulation a lead then moved *to* a host that had just become slow, whose median still looked good. A median is now kept within the last 3.5 s.
- **Memory for each server.** A host that was slow for 6 s of every 12 caused 23 moves in an hour, since each of its three servers had to learn that. Hosts
  now remember, for 1, 4, 16 and then 60 minutes, and the test allows 12.

## Measured

`TestTheLeadLeavesASlowServerAndFailsNothing` stops a leader's process for 10 ms of every 20, under keyed writes. In two runs `status` told of the move after 5.7 and 5.9 s,
no request failed, and the slowest took 48 ms. With three shards on three single cores, three busy loops on one core moved its lead after 4 s, and nothing else moved in the next
95 s.

## Limits

The rule makes one move at a time, so it misses a chain in which one shard would have to make room for another. It does not see a disk that is slow but does not stall.
A new leading manager forgets the hosts' faults.

## Load that follows a lead

On 160 real machines, with 16 shards on 32 hosts of two cores, the rule moved leads 61 times in one run of 140 s. Two shards moved to one host in the same second, and booking p99 was 2 to 6 s for the next eight.
The forecast added only the leader's own CPU to the new host. But the network's work and the late timers follow a lead too, so every other host looked better than it turned out to be.
The simulation had left that out. With it, 16 leads moved 91 times in five minutes.

| option | moves in that simulation | the other tests |
| --- | --- | --- |
| Take all of a host's other load to follow the lead, and give a host one lead in a step | 17 (one seed) | A lead no longer left a slow host, and a large host filled late |
| **Take as much to follow as the median leader has (kept)** | 14 to 31 | pass |

On the same machines that gave 47 moves, and a p99 through the rollout of 878 ms in place of 2,717. Most of those moves went back to an earlier host, for a gain just over the margin.
A host that has lost a lead within the hour must therefore now lower the load by 35% as well. Asking that of every move kept leads from spreading.

## Load that only a leader has

On real machines with a host for each replica, nearly every lead moved once for nothing: the rule expected a load of 0.3, and got 0.5. It took the load that follows a lead to be at most the follower's own
multiple of its CPU, and at most 1.5 times the leader's. But only a leader gets the clients' many small packets. The simulation had given both the same multiple.

The table has the moves of 24 leads on 72 hosts of six cores, through a ramp and two minutes at peak, as the mean of ten seeds. No host has a fault, and their speeds are within 20% of the mean.
The real runs' readings were not kept, so the columns try several multiples for the clients' packets. Each has a leader's own cores, and that multiple.

| option | 1, 1.2 | the same, with three times the noise | 1, 1.8 | 0.7, 2.5 | 0.6, 3.2 |
| --- | --- | --- | --- | --- | --- |
| As it was | 5.5 | 9.8 | 54 | 62 | 94 |
| One multiple for leaders and another for followers ([patch](patches/leads-two-multiples.patch)) | 0 | 9.8 | 48 | 62 | 94 |
| What most leaders' hosts have over their followers' goes with a lead, up to 0.3 of a host | 0 | 0.4 | 7.1 | 1.0 | 9.8 |
| **The same, up to 0.4 (kept)** | 0 | 0.4 | 0 | 0 | 0.3 |
| As it was, with speeds that differ by a factor of two | 8.6 | 11 | 55 | 64 | 89 |
| The kept rule, with those speeds | 0.1 | 3.1 | 3.3 | 2.1 | 5.8 |

We expected the second row to be the fix, but the bound of 1.5 mattered more than the follower's multiple. Raising that bound was not built: an idle leader's multiple is mostly noise, and would pin a busy leader to a slow host.
The kept rule measures cores, and no multiple. At first it had no estimate while one of two leads was moving, and the other lead then moved too. It now keeps the last estimate for that time.

**Limits.** One leader cannot be compared with another, so a store of one shard moves as it did. If most leaders are on hosts that are equally slow, up to 0.4 of that load is taken for the cost of leading,
so they leave later than they did. The rule has been tried only in the simulation and on one host.
## A slow link

A leader whose link delayed each packet by 75 ms kept the lead beside two healthy followers. Every update took 153 ms in place of 2, and most updates of a busy record failed.
Its heartbeats were regular and its host was idle, so nothing noticed.

| option | why not |
| --- | --- |
| The leading manager times its own calls to each server | It measures from one place, which may be behind the slow link too. Not built |
| A leader resigns when its commits are slow | They are as slow for a slow disk elsewhere or for zones that are far apart, and every successor would resign too. Not built |
| A slow server is unfit, as one in a lossy zone is | A busy leader's queues make it look slow, and an unfit server leaves no memory, so the lead would go round. Not built |
| **Kept:** each replica reports how long a majority takes to answer it, and what it takes beyond its shard's best adds to its load | |

The replicas already [renew tokens](crash-marks.md) with one another twice a second, so followers have that measure too, with no new message. The first 20 ms are free, and each further 20 ms count as a full host.
The medians and the memory that stop other leads from going back and forth apply unchanged.

On real processes with that delay, the lead moved once, none of 1,042 later updates failed, and an update took 3 ms. `status` names the server in the notice `store_link_slow`.
It still shows that server as `unreachable`, since its several round trips outlast the second that a status waits.

## Chasing the hypervisor

The two runs on 600 machines moved leads 102 times, for 21 shards. The hosts' records cover 98 of those moves. The stolen shares are means, of the 12 s before and the 20 s after.

| The leader's load | Moves | Stolen from the old host, before | From the new one, before and after | Moved again within 30 s | A batch's mean time before and after, ms |
| --- | --- | --- | --- | --- | --- |
| under 0.7 | 37 | 7.6% | 2.0 and 4.1% | 8 | 3.6 and 4.1, in 13 moves |
| 0.7 to 1 | 41 | 17.9% | 5.6 and 9.7% | 11 | 5.5 and 4.9, in 24; one more went from 3 to 63 |
| 1 to 3 | 12 | 24.2% | 6.4 and 11.5% | 5 | 6.0 and 5.6, in 7; one more went from 6 to 287 |
| over 3 | 8 | 25.8% | 23.5 and 13.5% | 4 | 13 and 3, in one |

A batch's time is known only where the store was busy on both sides of a move. So moves off a host that is plainly worse help a little, and those under 0.7 gain nothing. A lead that has its host to itself now stays below that load.

The loads over 3 were all the rule for slow links. A starved leader's own queue lengthens its round trip, so its lead went to hosts that were as starved, and the queue followed. In the [simulation](slow-shard.md) such a move held bookings for 5 to 12 s, and some were aborted.
The round trip of a server that is stalled for 30% of the time no longer counts. One run on 600 machines has had the new rules, and showed that [a slow leader could not hand over](slow-shard.md#on-600-machines-again). A leader that is saturated without stalls can still make a vain move to each of its followers.
