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
| A dependency that fails 0.3 s after the cut | The number of requests that went well first. | Rolling back, and forward again if the old build fails too: a bad build that had spoiled the data would be deployed again. Restarting one process to see whether it serves again would tell the two apart, and is not built. |

Builds that are slower only in the store, by under 100 ms, are missed. The store's time drifted threefold in the trace, and has no control. Counting operations would give one.
