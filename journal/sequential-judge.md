# A judge that uses its evidence

## The problem

[The judge](judging.md) had fixed limits: twice the old share of failures plus 1%, and three times the latency plus 100 ms. It called a build good that failed 1% of bookings, and one that took a median from 2.4 to 93 ms.
It did not look at CPU or memory. Tighter limits alone would not do, because it took requests for independent, and compared one minute of a host with the next.

## What real hosts do

Before any design, the reports of a trial were recorded: `larkspur-atomic.json` at 300 requests a second, on four machines that shared three cores of a busy host. These are means over 5 s.

| Figure, for each request | One good build, minute to minute | Two good builds whose placements differed | 30% more CPU | Compilers take the cores |
| --- | --- | --- | --- | --- |
| The processes' CPU | 820 to 1,070 µs | 1,650 against 950 | 1,150 | 900 to 1,000 |
| A sampled method's CPU | 32 to 42 µs | 41 against 39 | 54 | 39 to 42 |
| The node's own CPU | 300 to 420 µs, and up to 580 during a rollout | 320 against 390 | 330 | 350 |
| A tracking request's latency | 0.30 to 0.40 ms | 0.9 against 0.4 | 0.42 | 2.4 times as long |

The first plan had been to compare the processes' CPU, and each route's whole latency. **That was a wrong guess:** the placement alone changed both more than a bad build did. The judge therefore compares what the build's own code
costs, which processes already sample for the planner and for `placewell latency`. The node's CPU rose and fell with the methods', and its code is the same under both versions, so it is the control for the host.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The test of failures | A mixture of five likelihood ratios, slot by slot, with each slot's ratio capped at 8. It may be read at any time, and no stall can prove anything. | A test on the totals: one stall at 250,000 requests a second is overwhelming evidence. |
| The test of costs | A sign test over seconds, against the old version's upper third. | A test of means: samples have long tails. Machines as units: their drift is shared, so 600 of them are no more evidence than one. |
| Stalls in the baseline | Slots far worse than the rest are left out, if the test would have passed over them too. | Leaving them in. The model then undid 7 of 20 builds that failed 0.2% of a route, and now 59 of 60. |
| A cold cache's CPU | The cheapest samples must have risen too, by the margin and by the square root of the whole rise. | The fastest requests' latency, which drifts with the store: it rolled back 8 of 20 caches with Zipf keys. The margin alone: 11 of 60, since the least of fewer hits is higher. Now none of 60. |
| A slight rise that is not proven | A remark in a good verdict. | `doubtful`, which would stop a pipeline for every drift of a host. |
| A leak | The pace of the live heap's growth, from report to report, over 40 s. | Sums over fixed windows: processes report in steps, and a cache that grew as t^0.7 was rolled back 20 times of 20. |
| A dependency that fails 0.3 s after the cut | The build is rolled back, as in v0.8.0. | Excusing it by the number of requests that went well first, which [let a broken build serve](bugs/dependency-fails-just-after-cut.md). Rolling back, and forward again if the old build fails too: a bad build that had spoiled the data would be deployed again. Restarting one process to see whether it serves again would tell the two apart, and is not built. |

Builds that are slower only in the store, by under 100 ms, are missed. The store's time drifted threefold in the trace, and has no control. Counting operations would give one.

## Results

**In the simulation the goals hold, and on real processes the goal for bad builds is missed.** The goals were 18 of 20 bad builds stopped within 60 s, and at most 1 of 100 good builds rejected.

### Simulated

The model drives the real judge with 20 machines at 8,000 requests a second, and 600 at 250,000. All hosts share a drift of 15% a minute, and stall about once a second. The limits were chosen on the first 30 of these 50 seeds, so the figures are optimistic.

    go test ./internal/manager/judge -v -seeds 50 -run 'NineInTen|AtMostOne'

| Build | Undone, of 100 | Median time |
| --- | --- | --- |
| 0.2% of a route fails | 96 | 5 s |
| 1% of a route fails | 96 | 5 s |
| Twice the latency, on all routes | 100 | 12 to 16 s |
| Twice the latency, on a route of 5 ms | 99 | 20 s |
| 30% more CPU in its processes | 90 | 20 s |
| A leak of 10 MiB a second | 100 | 40 s |
| Good, in twelve circumstances, among them cold caches and slow hosts | 2 of 1,200 | 10 s; 40 to 60 s with a cache that fills |

Both of those two met a dependency that began to fail 0.5% of a route at least 3 s from the cut. That is 2 of 100 for its kind, so the command above fails on it. CI runs three seeds.

### On real processes

Two trials ran at a time on three cores of a busy host, often beside compilers and tests: `larkspur-atomic.json` at 300 requests a second on four machines, and `faults-releases.json` at 700 on three. Their events were replaced by a series of
`rollout` and `bad_release`. The second series followed two changes, which judge slight failures by the calm slots and undo a leak sooner. Its Larkspur ran with `--contained`.

| Build | First series | Second series | From the cut to the rollback |
| --- | --- | --- | --- |
| 0.2% to 0.5% fail | 1 of 4 | 3 of 5 | 5 to 34 s |
| 1% or 2% fail | 2 of 2 | 1 of 1 | 4 to 10 s |
| Twice the latency, on all routes or on one of 20 ms | 3 of 3 | 2 of 2 | 12 to 25 s |
| Twice the latency, on one route of a few milliseconds | 0 of 2 | 0 of 2 | |
| 30% more CPU | 4 of 4 | 3 of 3 | 21 s |
| A leak of 10 MiB a second | 2 of 2 | 1 of 2; the other was `doubtful` | 36 to 41 s |
| Wrong answers, or wrong writes | Not tried | 2 of 2, dropped by copies of requests | Never cut to |
| **All bad builds** | **12 of 17** | **12 of 17** | |
| **Good builds that were not called good** | **0 of 30** | **0 of 18** | |

Forty-eight good builds cannot show 1 in 100, and none had a cold cache. The outside check `cold-cache-is-rolled-back` passes.

### What stands in the way

- **Too few requests.** At these rates a fault of 0.2% is 6 to 14 requests in 10 s, where the margin and the baseline's uncertainty allow 2 to 5. The two that the second series missed had 7 and 9.
- **Full cores.** The judge ignores the times of seconds in which the cores were over 85% busy, and other work filled these for much of the run. One missed route had gone from 3 to 11 ms, which the verdict stated.
  Comparing a route with the others of the same second could give the control that is lacking. A leak on cores that a compiler had filled ended as `doubtful`, and that was not traced.

## A second measurement

This followed [a check and its fixes](check-the-judge.md). Three machines shared four cores with their store and clients, and every module was `Contained`. `-seeds 50` now passes, with 581 of 600 bad builds undone and none of 1,300 good ones rejected.

| Series | Result |
| --- | --- |
| `bench/releases/series workloads/releases.json bad --builds 16`, at 8,000 requests a second | 16 of 16. Copies dropped the 8 that failed or were wrong, whose shares were all over 2%. Twice the latency was undone after 20 to 29 s, 30% more CPU after 21 s, and a leak after 41 s. No request failed |
| Good builds of it at 2,500 a second, with `--cold prices`, beside compilers and other clusters | 36 of 36 were called good. The old version had served for only half a minute, so its own cache was not full |
| Larkspur with a tenth of its CPU, at 4,000 a second: 2% of charters or invoices fail or are wrong | 5 of 5 were dropped |
| The same, with 0.2% of bookings, or of quotes, failing | One was dropped, and one undone after 5 s |
| The same, with tracking or booking twice as slow, or with 30% more CPU | **0 of 3** |

The slow builds double the time in a handler, which there is under a millisecond, and the judge ignores a rise of less than 0.5 ms. That is the probable cause, and was not traced.
The costly build's modules used 214 µs a request against 196, but clean builds ranged from 161 to 205 µs in the same run, on a shared host. One slow build of the first series was undone for the CPU of its sleep, and not for its latency.

So the goal holds where modules' costs stand clear of the host's drift, and is missed where they do not. Timing the three copies of a request against one another would remove the drift. The new version's process is cold then, which would need a control of its own.

Further series ran at 8,000 requests a second, at `99dfd793`, once each. On the cheap workload, 20 of 20 builds with a fault in 2% of a route reached no client, 23 of 23 of every kind were stopped, and none of 47 good ones was rejected.
On Larkspur, 9 of 11 bad builds were stopped. **Its series of good builds does not count:** the cluster was overloaded, 254,456 requests were not done, and one start took 314 s. That was not traced.
