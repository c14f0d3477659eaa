# Rehearsing the target

The final runs cost 300 core-hours each, so each of their questions is first asked of the smallest fleet that can answer it.

1. **Can machines of eight cores carry 417 requests a second for each core, through a rollout and a zone's loss?** One host has room for two of them beside the store and the clients, and no hypervisor's stalls.
   Six are the fewest that leave more than one in each of three zones. The same hosts also run as 24 machines of two cores.
2. **Do the day's gains hold on real hosts,** direct and behind a tier of proxies? The same six hosts answer, in turn with v0.8.0 and the floor.
3. **Does a filled store change a rollout or a zone's cut with atomic bookings, and can 21 shards be filled in minutes?** Two shards answer the first, and show the rate for the second.
4. **Does the p99 drift in an hour of rollouts?** It did only on real hosts.
5. **Does a shard whose hosts are starved still fail requests?** That showed only among 63 store hosts, of which some are always starved. A smaller fleet can starve one on purpose, and the full size then confirms it.

Every run has `larkspur-atomic.json`, TLS, three zones and a saved profile, and [their summaries](runs/rehearsing-the-target.txt) are kept. The hypervisor took 7 to 16% of the machines' time.

## Machines of eight cores

These are single runs on six hosts, with two shards, at `420e2a13`. A machine of eight cores may hold 12,800 MiB of modules, and one of two cores 1,600. No request failed.

| | booking p50, ms | its p99 through the rollout | its remote calls; its hops | a machine's CPU for a request, µs | packets | busy: mean, most |
| --- | --- | --- | --- | --- | --- | --- |
| 24 machines of two cores, 10,000 requests/s | 19.9 | 58 | 3.49; 0.50 | 1,888 | 9.1 | 0.39, 0.51 |
| The same behind a proxy on each client host, at `29f2d3f8` | 18.0 | 94 | 3.32; 0.03 | 1,834 | 8.2 | 0.38, 0.67 |
| 6 machines of eight cores, 10,000/s | 18.2 | 47 | 0.99; 0.67 | 1,955 | 6.5 | 0.41, 0.66 |
| The same with v0.8.0 | 23.5 | 58 | 1.14; 0.67 | 2,026 | 6.6 | 0.42, 0.61 |
| 6 machines of eight cores, 20,000/s | 20.4 | 103 | 1.16; 0.68 | 1,200 | 5.7 | 0.50, 0.74 |

- **They carry twice the rate on the same cores,** at half busy. That is the rate that 75 such machines need.
- **At the same rate they save nothing.** The cost of a request falls by two fifths when the rate doubles, so about 15 of the 48 cores go to something that does not grow with requests, such as waking idle processors.
- **The planner wasted the memory.** All modules fit on one machine, yet it put `booking` on three and `inventory` on the other three.
- **We had guessed that remote calls were a third of a booking's median.** Removing two and a half of them took off under 2 ms of 20. The claim and the commit are most of it.

## A full store, and a zone that is cut off

A restore from one file had made 62,000 records a second in all, which is two hours for 21 shards. `trial fleet host --fill` now has every host of the store write a part. Two shards took 20 million records each in 279 s.
We expected the same of 21 shards, but they took 437 s, since every writer waits for the slowest shard. The other hosts are not needed meanwhile, so that costs about 50 core-hours.

Over that store, the six machines of eight cores ran at 20,000 requests a second, through a rollout and then another in which the leading manager's zone was cut off for a minute. No request failed in the first, whose p99 was 48 ms.
The cut failed 0.11 s of traffic, and needed no operator. The booking's p99 was 2.6 times the steady 37 ms from 30 s on, and 2.1 times through the return, so **the goal of 1.5 was missed.**

## An hour of rollouts

Four machines of eight cores and one shard carried 12,000 requests a second at `01926eac`, with no zones, through 20 rollouts. Answers were kept for 2 minutes and keys for 10. None of the 43 million requests failed.

| minutes | 0 to 10 | to 20 | to 30 | to 40 | to 50 | to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| booking p50 in the median second, ms | 22.1 | 20.8 | 19.6 | 17.9 | 18.9 | 16.4 |
| its p99 in the median second | 79 | 59 | 45 | 43 | 51 | 40 |
| the p99 under which the calmest tenth of seconds lie | 29 | 29 | 28 | 24 | 28 | 23 |
| the machines' time that was stolen, % | 19 | 17 | 13 | 13 | 15 | 14 |
| a machine's processes, MiB | 6,000 | 6,143 | 6,124 | 6,135 | 6,134 | 6,154 |
| a store server's memory, MiB | 324 | 488 | 445 | 507 | 257 | 256 |
| its disk, MiB | 288 | 546 | 606 | 645 | 701 | 729 |
| a manager's memory; its disk, MiB | 46; 71 | 49; 140 | 51; 187 | 51; 187 | 51; 188 | 51; 188 |

**Nothing drifts upwards but the store's disk.** The p99 follows the stolen time, and varies by far more than a tenth. The disk gains about 45 MiB in ten minutes, in which 1.4 million bookings are stored that never expire.
That is 32 bytes for each, so it is probably all theirs, but we did not count the rows by table.

## Six hundred machines

This run had everything at once, at `441bdcca`: 250,000 requests a second, 21 shards of 20 million records, a rollout, and then a zone cut off in another. **It failed, and worse than the two before it.**
Of 50 million requests 338,137 were not done, 56,650 of them with no fault. No answer was wrong, and no update was lost. One client host lagged, so the trial does not count it either.

| From 35 to 55 s, before any trouble | p50, ms | p99 |
| --- | --- | --- |
| a booking, in the median second | 37 | 193 |
| a bare round trip | 3.2 | 73 |
| six of those in series | 31 | 192 |
| the limit, for two and a half | 10 | 116 |

The machines' cores were 17% in user code, 22% in the kernel, 13% stolen and 49% idle. The worst tenth of the gateways lost 49% of their time, and took in 60% of the bookings that lasted over 102 ms.
Keeping bookings off starved hosts seems to work for the rest, by one run on other hosts: 0.6% were that slow at the best half of the gateways, where 2.5 and 4.4% had been. A client that goes straight to a starved gateway cannot be helped, but a proxy could avoid it.

1. **At 55 s one shard's leader lost half of its time to the hypervisor, and kept the lead for 77 s.** Both followers were calm. The manager ordered the lead to move at once, the lead did not move, and nothing was tried again until 132 s.
   A write batch took 0.5 to 0.8 s meanwhile. [The amplifiers](slow-shard.md) are gone, since that shard's load did not rise. But pacing the claims did not shorten its queue, and 38,914 requests were refused to the end.
2. **Clients then had 2.65 million failed dials,** over the whole run, and 14,349 requests ended so with no fault. We did not learn whether the gateways ignored those dials, or the clients' hosts lost them.
3. **The zone was cut off at 126 s, into that trouble.** From 140 to 170 s the booking's p99 was 0.3 to 0.8 s. The cut failed 1.13 s of traffic, of which half touched no struck machine.
4. **The zone's return, at 186 s, was worse than its loss.** One shard's only current follower lost 61% of its time, and its batches took up to 1.5 s. Transactions then waited for one another's locks on every shard,
   70,091 that touched no struck machine were aborted, and nothing had recovered when the traffic ended 29 s later.
5. **The judge blamed a good build for that,** and rolled it back 4 s after its cut.

The first rollout's cut took 33 s. The last machines were paused by their budgets for 6 to 17 s.

Our mistake was to put a zone's cut 55 s after the first rollout, so that one trouble ran into the next, and the run says little about a cut by itself. It cost 339 core-hours.
The first cause has [since been fixed](slow-shard.md), and the judge's in its model. Neither has been run at this size.

## The day's gains, on 24 separate hosts

v0.8.0 and `6a18a479` took turns on the same hosts of two cores, at 10,000 requests a second with two shards. Each run had 15 s of ramp, 25 s steady and 40 s for the rollout. No request failed. Each cell has the seeds 441, 442 and 443.

| | v0.8.0, direct | new, direct | new, with a proxy on each client host |
| --- | --- | --- | --- |
| booking p50, ms | 43, 34, 38 | 31, 28, 28 | 32, 29, 24 |
| **booking p99 through the rollout** | 233, 93, 105 | 108, 77, 90 | 315, 76, 50 |
| the p99 of the 20 s before | 96, 116, 144 | 95, 177, 140 | 64, 79, 47 |
| the rollout's worst second | 371, 156, 245 | 205, 119, 239 | 625, 119, 88 |
| quote p99, over the whole run | 71, 80, 86 | 82, 135, 93 | 1,707, 39, 41 |
| command to cut, s | 51, 26, 28 | 14, 16, 16 | 15, 15, 14 |
| the longest hold at the cut, ms | after the traffic, 35, 119 | 18, 14, 56 | 7, 8, 8 |
| a machine's CPU for a request, µs | 2,454, 2,621, 2,674 | 2,544, 2,679, 2,518 | 2,255, 2,147, 2,069 |
| its packets | 12.3, 11.9, 12.1 | 11.4, 11.4, 11.5 | 9.6, 9.2, 9.6 |
| the machines' time that was stolen, % | 10, 15, 16 | 14, 17, 13 | 10, 10, 8 |

- **Half is missed.** Direct, the p99 through a rollout is 0.46, 0.82 and 0.85 of v0.8.0's, and the median 0.72 to 0.83. The steady p99 is no better, though keeping bookings off starved hosts had gained a third in turns of one fleet.
- **Quotes pay for it.** Direct, their p99 rose by 16, 69 and 9%, where a tenth is allowed. They now stay on the starved hosts that bookings leave, which may be the cause.
- **The proxy was the best in two runs, and the worst in one.** That run was calm until its rollout, and then quotes took up to 3 s. It was not traced. v0.8.0 was not run behind a proxy.
- **The floor, just afterwards,** had a booking p99 of 163 ms with the deferred commit's pattern and 201 without, with 11 to 13% stolen. It does not steer around a slow host.

## The final runs

Two questions are left that only the full size can answer, and the budget allows one run of each, on the same hosts.

1. **Do 600 machines now pass,** with a full store, a rollout, and a zone cut off in a second one? The last run's three causes have since been changed, and each showed only among 63 hosts of the store.
2. **Do 75 machines of eight cores carry 250,000 requests a second,** through a rollout and a zone's loss? Six of them carried the same rate for each core, but with 2 shards and 5 peers, where these have 21 and 74.

Both ran at `ad08ce33`, with clients that go straight to the gateways. With the fill, they cost 405 core-hours.

| | 600 machines of two cores, 20 million records a shard | 75 machines of eight cores, an empty store |
| --- | --- | --- |
| The trial's verdict | No promise broken, but **it does not count,** since a client host lagged | **Passed** |
| Requests; not done with no fault | 48.7 million; none | 40.7 million; none |
| Booking p50 and p99 in the median second before the first rollout, ms | 42 and 265 | 31 and 175 |
| The same from its command to the end of its drain | 38 and 306 | 28 and 108 |
| The p99 of all bookings through that rollout; of its worst second | 778; 2,471 | Not known; 394 |
| Command to cut, s; the longest hold at it, ms | 20.1; 345 | 16.5; 45 |
| Traffic that failed when the zone was cut off, s | 0.18 | 0.09 |
| The last failure after that, s | 4.2 | 3.9 |
| Booking p99 from 30 s on, and through the return, over the steady p99 | 0.92 and 0.83, of 352 ms | **2.69 and 1.71,** of 183 ms |
| Command to cut of the rollout that lost the zone, s | 33 | **77** |
| Failed dials, in all | 116,955 | 110,699 |
| A machine's CPU for a request, µs; its packets | 2,332; 13.4 | 1,377; 7.7 |
| The machines' mean load; the time that was stolen | 49%; 13% | 57%; 10% |

- **Nothing collapsed.** No shard fell behind, no wait for a lock spread, and the judge called every build good. It is one run of each, and we do not know whether any shard met hosts as starved as in the failed runs.
- **The p99 on 600 machines is partly the clients'.** Eleven of the 35 client hosts lost over 45% of their time for ten seconds or more, and one sent 1% of its requests 2.5 s late. Latency counts from when a request is due, and one host has 2.9% of the requests.
  That also flatters the ratios after the cut. Against the median second between the rollouts, 166 ms, the median second from 30 s after the cut was 1.8 times as slow.
- **The 75 machines have no room for a rollout beside a lost zone.** The second version waited 20 s for the first one's exit on machines that were cut off. The survivors then opened it in 5 to 45 s, giving way to requests, so the cut came after the zone's return.
  The worst seconds, with a p99 of up to 1.9 s, came while they opened it.
- **The second run's rollouts were too close.** The report counts a rollout until the old version's exit, which the cut delayed. So it charges the zone's failures to the first rollout too, and has no clean p99 for it. The figures above are from its seconds.
- **The first fill failed after 57 s,** and cost 20 core-hours. A write gave up just after a hand-over at a saturated shard. The filler now tries again, and had half as many writers. The cause was a real bug, by which a client changed between the leader and forwarding for ever.
- The trial was built with five minutes for hosts to join, in place of two, so that the dear hosts could be started late.

Where the time went in the steady seconds before each first rollout:

| | 600 machines (half of their hosts were read) | 75 machines |
| --- | --- | --- |
| A bare round trip, p50 and p99, ms | 2.8 and 62 | 2.4 and 50 |
| The limit of a booking, two and a half of those | 9 and 105 | 7 and 94 |
| The number in series that has the booking's median | 9 | 8.5 |
| The machines' cores, %: user, kernel, stolen, idle | 15, 21, 13, 52 | 20, 27, 10, 43 |
| The store's | 12, 18, 9, 58 | 9, 17, 9, 62 |
| The worst tenth of the gateways: time stolen; share of the bookings over 102 ms | 40%; 25% | 42%; 66% |

## The pairs again

The fixes for slow shards, and for ports that shut with no flood, changed the path of every request. **Do the gains on 24 separate hosts still hold, and does the proxy's bad run recur?** Its quotes took up to 3 s, which is what two ignored dials cost. Only real hosts have shown it.

`700f4f84` and v0.8.0 took turns as before, with the seeds 461, 462 and 463. Each run had 12 s of ramp, 22 s steady and 40 s for the rollout. All nine passed, and no request failed. They cost 37 core-hours.

| | v0.8.0, direct | new, direct | new, with a proxy on each client host |
| --- | --- | --- | --- |
| booking p50, ms | 25, 26, 31 | 23, 23, 27 | 22, 24, 23 |
| **booking p99 through the rollout** | 50, 57, 81 | 54, 62, 69 | 58, 254, 51 |
| the p99 of the 20 s before | 47, 57, 152 | 78, 53, 75 | 42, 48, 47 |
| the rollout's worst second | 63, 111, 202 | 79, 101, 116 | 80, 316, 65 |
| quote p99, over the whole run | 33, 32, 61 | 38, 40, 47 | 29, 32, 33 |
| command to cut, s | 21, 26, 24 | 12, 14, 11 | 14, 14, 17 |
| the longest hold at the cut, ms | 8, 8, 7 | 7, 8, 15 | 32, 12, 53 |
| a machine's CPU for a request, µs | 2,358, 2,508, 2,634 | 2,426, 2,479, 2,528 | 2,228, 2,162, 2,340 |
| its packets | 12.3, 12.1, 12.9 | 11.8, 11.8, 11.7 | 9.8, 9.6, 9.5 |
| the machines' time that was stolen, % | 2, 4, 5 | 5, 5, 5 | 4, 3, 5 |

- **On calm hosts the main number has not moved.** It is 1.07, 1.09 and 0.85 of v0.8.0's. The median is a tenth better, and the cut comes in about half the time.
  These hosts lost a third as much to the hypervisor as the earlier ones, where the ratios were 0.46, 0.82 and 0.85. So the gain in the tail is probably all from avoiding starved hosts and from a shorter rollout.
- **Quotes' p99 was 13 and 24% worse in two pairs,** and 23% better in the third.
- **The proxy's quotes were never slow, but it had another bad run.** Bookings and invoices were slow for three seconds just after the cut, and again from 66 s. Quotes were not, which points at the store. The hosts were not recorded, so it is not traced.
- **The floor, just afterwards,** had a booking p50 of 23 ms and a p99 of 263 with the deferred commit's pattern, and 39 and 348 without. One of its machines was 93% busy, and its quotes were as slow, so that p99 is one host's, and no limit.

## The last code on the rig

v0.8.0 and `701d818b` took turns on a quiet 32-core host, with twenty one-core machines at peak and the seed 471. All six runs passed, and no request failed.

| | v0.8.0 | new |
| --- | --- | --- |
| steady booking p50, ms | 37, 55, 38 | 25, 30, 26 |
| its p99 | 63, 86, 91 | 37, 48, 40 |
| **its p99 through the rollout** | 66, 90, 109 | 50, 63, 102 |
| the rollout's worst second | 116, 146, 159 | 75, 160, 190 |
| quote p99, over the whole run | 46, 51, 49 | 41, 42, 66 |
| command to cut, s | 55, 51, 37 | 14, 16, 31 |
| the servers' CPU for a request, µs | 2,284, 2,440, 2,209 | 2,150, 2,284, 2,204 |
| the time that the host's processors waited for the hypervisor, s | 12, 238, 2 | 2, 20, 374 |

**Half is missed here too,** at 0.76, 0.70 and 0.94. The steady p99 is 0.44 to 0.59 of v0.8.0's, and the rollout gives part of that back, perhaps because it now does its work in a third of the time. One run of each side met a busy hypervisor.

## What stands in the way

1. **A booking still takes six or seven round trips,** and six of these hosts' own have its p99. Three are calls that the memory of small machines forces.
2. **Direct clients choose a starved gateway as often as any other.** Six tenths of the slow bookings came in that way. So the next gain is behind the proxy, once its bad runs are understood.
3. **Among 63 hosts of the store, several are starved at any time.** A slow shard no longer spreads in the simulation, but the requests whose keys lie on it still wait for it.
4. **These hosts cannot give a valid run at will.** The hypervisor starves the clients' hosts as it does the others, however idle they are.
