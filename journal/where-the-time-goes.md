# Where the time goes at full size

**The question that needs many machines.** On 600 machines at 250,000 requests a second, how far are a booking and a rollout from what the hosts allow,
and what do the slowest 1% of bookings and the last machines of a rollout wait for? One host cannot say. It has no hypervisor that stops a machine,
its links are never quiet, and its twenty machines have no long tail.

The same table for the code of v0.9.0 is with [the final runs](rehearsing-the-target.md#the-final-runs).

**Method.** One run of `larkspur-atomic.json` at `e57cc798`, which has none of v0.9.0's speed work: 600 two-core machines on 150 hosts, 21 shards on 63, five managers and 37 client hosts,
1,902 cores in all, in three zones, with TLS and full module memory. A rehearsal on 24 machines came first, and gave the traffic profile. [The summaries](runs/where-the-time-goes.txt) have both.
`bench/timesheet/record` ran on every host. It reads the kernel's counters each second, sends 20 pings a second, and notes when a real-time thread wakes late. `bench/timesheet/table` sums that up.
The recorder takes 2% of a host's busy time.

**The run failed.** With no fault, 135,033 of 40 million requests were not done, all between 25 and 88 s. No answer was wrong. The cause is [below](#one-slow-shard). The requests' figures here are from 100 to 170 s,
in mid-rollout, when none failed. The trial's own p99 through the rollout was 6.1 s.

## The table

| | half | 90% | the last, or p99 | the limit, and how it was counted |
| --- | --- | --- | --- | --- |
| **a booking, ms** (the median second) | 38 | | 183 | 8 and 85, for two and a half of the measured round trips: the client's, and one write to a majority. With this layout's three remote calls too, 22 and 139 |
| a bare round trip between two hosts, ms | 2.6 | 10 | 48 | It is the hardware's |
| eight of those in series, ms | 34 | 73 | 173 | |
| **command to cut, s** | | | 118 | About 6: the 2.0 s of CPU that a machine spent, on the one core that was idle, and the 4 s that the slowest module takes to open |
| a machine has the binary, s | 6.0 | 15.4 | 42.2 | 0.4 s of CPU |
| its modules are open | 17.8 | 34.5 | 115.0 | 0.8 s more |
| it has connected to its peers | 36.4 | 74.8 | 115.3 | 0.9 s more |

| up to the 90%, the time went to | computing | sending | on disk | waiting, and for what |
| --- | --- | --- | --- | --- |
| a mean booking, 40 ms | under 2 in modules | 16 between processes | 0.5 a sync, within the next column | 15 for the claim and the commit, and 8 for the write between them |
| a machine's part in the rollout, 36 s | 2.0 | within that | none | 16.8 paused by its own budget, and 17.4 for orders and for other machines |
| the machines' cores | 16% in user code | 21% in the kernel, mostly on packets | 0% | 51% idle, and 13% taken by the hypervisor |
| the store's cores | 10% | 18% | 3.5% | 61% idle, and 8% taken |

By `perf` in the rehearsal, a machine's busy time is 19% the modules' work, 18% the runtime's other Go code, 18% sending and receiving, 30% the hosts' network tunnel, and 11% scheduling.
At full size `perf` was to start after the cut, which came too late.

**Why the last were last.**

- *Bookings.* They met a host that the hypervisor had stopped. The worst tenth of the hosts lost 39% of their time, and sent 47% of the pings that took over 25 ms. At their gateways 10.4% of bookings
  took over 102 ms, against 2.5% in the best half. Such a host looks lightly used from inside.
- *The rollout.* The last eight machines were on two hosts that lost 56 to 60% of their time. They had the same work as the rest. Their budget took stolen time for load, and paused them for 100 s. The cut waits
  for a machine that is giving way to requests, and each machine's connections wait for the slowest owner of keys. So the cut came only after the traffic had ended. On 24 machines it came after 19 s.

## What follows

1. **A booking waits for the network, and for little else.** Eight bare round trips have its median and its p99, within a tenth. Cheaper code cannot move it. Six would give 24 and 147 ms, and four 15 and 116.
   These sums draw each trip apart from the others. Stalls come in runs, so they overstate the p99: on 24 machines they give 90 ms, and the booking had 63.
2. **So fewer round trips can halve the median, but not the p99.** For that, requests must stay off the worst hosts, and a write must wait for any two replicas, not for a chosen two.
3. **A rollout is 94% waiting,** and its tail is longer than the rest of it.
4. **The floor is no limit on such hosts.** It ran just afterwards, and had a median of 65 ms and a p99 of 544, with 253 bookings failed, while the hypervisor took 19%. It does not steer around a slow host.

## One slow shard

From 25 s on, two of shard 14's three hosts lost 35 to 57% of their time, so no majority was quick. Its batches took up to a second, and the lead moved five times. That was bad luck. But the writes that reached its leader
rose from the usual 11,300 a second to 22,000 and then 36,000, and the shard stayed slow for a minute. Transactions timed out after 5 s, 771,653 attempts were told `running`, and four other shards had calls forwarded.
Gateways refused 28,829 attempts, some on routes that use no store, and the rollout waited "since the fleet is overloaded" at 51% CPU.

The likely amplifier is the clients. Their 1.15 million extra attempts in that minute are 19,000 a second, which is the size of the rise, and each asks the store about its key again. The store's counters do not tell
the kinds of write apart, so that is not proved. The store's own client resends nothing while a call is merely slow, but an operation that has met a lock asks again every 0.1 s.

A wrong guess was that the shard held the hottest key. Every shard took 9,500 to 14,900 writes a second, and shard 14 was in the middle.
