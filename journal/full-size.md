# 600 machines at 250,000 requests a second

**Problem.** Larkspur's scenario had never passed. The best was half the rate on one-core machines, with a booking p99 of 451 ms.

**The plan.** Hosts are paid for by the minute, and a run at full size costs as much as a hundred on twenty machines. So we rehearsed at 40 and 152 machines, and fixed what each showed.
Two-core machines were nodes pinned four to a host of eight cores, which start three times sooner than as many small hosts. A [saved profile](saved-traffic.md) replaced the warm-up.
[The summaries](runs/full-size.txt) of those runs are kept, and the current figures are in [docs/scale.md](../docs/scale.md).

## What each size showed

| size | what it showed | what was done |
| --- | --- | --- |
| 40 | All calls of a host stopped for 120 ms, every 2 s of a rollout | [Prefaulting](free-page-reports.md). The rollout's p99 went from 85 ms to 49 |
| 40 | A leader that was lost while green measured its modules left green with a half-made layout, and the median rose by half | [The layout is now logged first](saved-traffic.md) |
| 152 | Nothing: 46.6 ms through the rollout, after 45.3. A second run, while 170 more hosts were starting, gave 79 after 78 | |
| 600 | The start and the cut were invisible, but the first second of blue's exit had a p99 of 886 ms. That took the whole rollout from about 70 to 134 | Below |
| 600 | The p99 rose by 40 ms or more once in every 15 s | Below |
| 600 | Even seconds were 10 ms slower than odd ones | It is the hosts' |

**Blue's exit.** Every process has a connection to every owner of keys, about 75,000 in all. All ended in one instant, with half a dozen packets each, and were then redialled.
Now a server tells its callers in turn, over up to 6 s, and a caller does not redial a process that has said goodbye.

**Every 15 s** Go's default TCP keep-alive probed the idle connections, which had been opened together. They now wait for a random 1 to 3 minutes.

The two fixes were run together, on other and slower hosts. The rollout's p99 was then 1.0 times the steady figure, where it had been 1.9, and its worst second 1.8 times, where it had been 13. The 15 s pattern was gone.
The exit's seconds were still the worst.

**The 2 s pattern.** We blamed the weights, which go out every 2 s at this size, and then the store's pings, and found nothing in either. An idle host, with none of our programs on it,
had a burst of half a second in every two. So it comes from the hosts' network, and grows with their number.

## Why 50 ms is missed

A booking's median was 34 ms, and `placewell latency` put three quarters of it in its four writes. With 36 shards, a machine sends each only 13 operations a second, so
[followers do not answer](store-links.md), and a write takes two round trips and a sync: 6.5 ms on these hosts. Receipts on such quiet links would save about two of 13.4 round trips, but add two thirds to the store's packets,
whose number already sets those hosts' delay. We did not try them. The p99 was twice the median. Later in the long run it drifted up to 90 or 100 ms with no rollout under way, and we do not know why.

## What still grows with the fleet

| | 20 | 40 | 152 | 600 |
| --- | --- | --- | --- | --- |
| packets a request at a machine, at 40 to 50% busy | 12.2 to 12.6 | 12.4 | 13.3 | 14.1 to 14.4 |
| the longest hold, ms | 4 to 7 | 4 | 12 | 19 and 43 |

The goal for packets was within 10% of a fleet of 20, and they are 12 to 17% more. The extra ones should be acknowledgements on quiet links; we did not count them by link.

A rollout no longer opens connections to the store, but each process still shakes hands with every owner of keys: about 110 at this size. Three ways to end that were weighed, and none was built.

- *Cells,* each with its own owners, would give every key six or more. That breaks the affinity which `Keyed` promises, and adds writers to each record.
- *A relay through a partner* adds four packets to each keyed call, to save one.
- *Links between nodes that outlive versions* add two local hops to each keyed call. That is about 3% of the CPU for ever, to save 0.3 s of an owner's time in a rollout.

## One core a machine

This failed. Twenty such machines were 72 to 79% busy at peak on that day's hosts, so we chose 60% of peak, or 150,000 requests/s.

| requests/s | for | mean CPU | booking p50, ms | p99, by the second |
| --- | --- | --- | --- | --- |
| 45,000 | 15 s | 34% | 32 | 46 to 139 |
| 105,000 | 5 s | 53% | 41 | 237 to 1,040 |
| 150,000 | 113 s | 86% | seconds | never |

It collapsed within 2 s of the last step, 25 s before the deploy, and never recovered: 3.4 of 18.2 million requests were not done. No answer was wrong. The clients fell behind too, so the trial discounts the run.
A request then cost 20 packets, since clients that time out open new connections, and gateways spend their core on those and on refusals. The limiter cannot shed that work.

There was no budget for a second run, so the cause of the first slowness is not known. The tail was already long at 53% busy. The network's own bursts grow with the number of hosts, and above 256 hosts
it delays the first packet on a path that has been idle for 30 s. The longer keep-alive lets more paths go idle, so that fix may have hurt here. The steps were also too short for links to open and weights to settle.
[An earlier release](real-machines.md#600-machines-again) carried 125,000 requests/s through a rollout on such machines, after 95 s of warm-up. We should have started from that rate, with a slower ramp.

## A backlog taken for growth

The fault workload with large calls found that [replacement for memory](replacing-processes.md) could cause a collapse. After a kill, calls that waited held up to 1.6 GiB, which counted as their modules' growth.
The restarts failed those calls and moved the backlog on, and 1,591 of 3,857 requests were not done. A reading now counts only while the process has no more than twice its usual goroutines.
Counting calls would be more exact, but goroutines also cover replies that wait for a slow link. A plain mean was not enough, since a backlog of 30,000 raised it within seconds, and two processes were still replaced.
So each count is capped before it enters the mean. That alone hid a real leak for over 150 s in [the audit](fault-check.md), on a busy host. A backlog now explains growth for at most 30 readings in a row.

That workload needs four to five cores, and is close to collapse after its outages. With other trials on the host it failed in most runs, as did `ff403fc` in one of two; the newer code left more requests not done.
Turning off the watchdog, the pings or replacement did not cure that, so some of the difference is unexplained. On a quiet host it passed, with 125 requests not done, all near a fault.

## Runs that did not count

In one series the rig's own host was badly contended: its cores waited 321 to 1,213 s a run, against under 91 before. [Those runs](runs/rig-contended.txt) were not repeated.
With unequal machines the rig collapsed, and left 36% of requests not done. The five faults ran at 88% CPU, and one request failed after the service should have been back.

## Again, with datagrams and beside the floor

One more run at full size, at `ac7d7f1`, came straight after [the floor](roofline.md) on the same hosts. The last release did not run beside it, and its two runs met other hosts, so the columns do not show a gain by themselves.

| 600 machines of two cores | v0.5.0's code, two runs | `ac7d7f1` | the floor |
| --- | --- | --- | --- |
| booking p99 through the rollout, ms | 134, 153 | 118 | 110, with no rollout |
| steady booking p50, ms | 34, 52 | 43 | 39 |
| packets a request | 14.4, 14.1 | 13.2 | 11.0 |
| all servers' CPU for a request, µs | 2,668, 3,001 | 2,860 | |
| command to cut, s | 37, 44 | 51 | |
| longest hold, ms | 19, 43 | 50 | |
| the rollback's longest hold, ms | 91 | 368 | |
| the cut of the rollout with faults, s | 55 | 81 | |

The median is 1.09 times the floor's, and the steady p99 is level with it, so on these hosts the goal of 50 ms cannot be met by a cheaper runtime alone. The machines' CPU is 1.31 times the floor's.
The cuts came later, probably since a new version now [waits for room](background-budget.md). We did not find why the holds grew. The worst second, at 360 ms, was again in the old version's exit.
The first leading manager moved a shard's lead 24 times in about five minutes, for 36 shards.
