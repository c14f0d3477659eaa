# Ending an overload: probes, damping and counted retries

This continues [overload](overload.md). Figures are from the model in `internal/gateway/overload` unless they say otherwise.

## Shedding that outlasts its cause

**Problem.** The audit once saw refusals 11 s after a fault had healed. A line that sheds keeps only half its usual rate, so under a delay
of 100 ms that load does not cause it never stops. We did not reproduce that on real processes. In the model, 60% of the requests are held up for 7 s, and then all meet
a delay. With 800 requests/s of capacity, 5 to 8 seeds of 8 still refused 10 s later at each delay, and went on to the end of the run.

To one gateway a standing queue and a slow disk look the same, so only an experiment can tell them apart. We did not build a measure of the scheduler's delay:
it would miss the store, and on the audit's crowded host the delay *was* the scheduler's.

**The wrong guess** was that the experiment could run all the time. With one gateway most designs worked. With many, a gateway that admits more takes its gain from the others,
and so sees its rate rise while the delay does not. The others then try the same from a longer queue. The last column is a real overload, with 12 gateways
at 80% load and then 60% of the capacity. There the old limiter's p50 is 119 ms.

| design | after the outage | p50 in the real overload |
| --- | --- | --- |
| A starved line raises its rate by a quarter while the delay holds ([patch](patches/overload-probe-always.patch)) | cured, but for retries under long delays | 222 ms, and 1 s with 200 gateways. Failed at least five tests |
| All lines raise their limits together, on the clock's beat ([patch](patches/overload-probe-in-step.patch)) | most seeds cured | 1.1 s. Failed at least five tests |
| A starved line tries its usual rate, and backs off from 4 s ([patch](patches/overload-probe-usual-rate.patch)) | quiet lines never knew that they were starved | 213 to 694 ms |
| All lines pause together, as in BBR, and see if the delay falls | half the cases cured | 1.3 s: the burst after the pause made a queue of its own |
| All lines cut their limits to a third for a moment ([patch](patches/overload-drain-in-step.patch)) | an uneven delay fooled it | 118 ms, but 1 s with 200 gateways, which each judged from one request |
| A fixed raise for 3 s of every 4 ([patch](patches/overload-probe-in-cycles.patch)) | most seeds cured | 134 to 820 ms |
| **Probe only with a reason to doubt** (kept) | below | 119 ms; p95 rose from 196 to 533 ms |

The reasons are an outage, or a rate under 90% of the usual for 30 s, and then for twice as long each time. A probe fails only when most requests meet 850 ms, or
after 15 s. A tighter test than that was tripped by an uneven delay. The mean work of a route now comes from 128 requests, not from one period. By itself that was not measured.

| seeds of 8 that refuse 10 s after the outage | old | kept |
| --- | --- | --- |
| 20% load, delays of 100 to 500 ms, steady or uneven (40 cases) | 0 to 8; some in 33 cases | 0 in 39 cases, and 1 in one, for 2 s more |
| 70% load, no retries (10 cases) | 6 to 8 | 0 |
| 70% load, unmarked retries, up to 200 ms (6 cases) | 6 to 8 | 0 |
| The same, with 500 ms, or a delay that jumps between 50 and 450 (4 cases) | 7 or 8 | **7 or 8, for 20 s more or longer**; 1 or 2 with the jumps |

The last row is not cured. There the backlog of retries is a real overload, on top of a delay that leaves little room under 850 ms.

At first any request that was overtaken by 2 s counted as an outage. In an overload with 2% of the requests stuck, that started one probe after another, and p50 was
0.2 to 1 s where it had been 0.11 to 0.18. An outage must now hold up a quarter of the last 32 requests, and such probes back off too. p50 is then 108 to 296 ms.
With 10% stuck it is still 0.12 to 0.52 s, against 0.12 to 0.15, for up to 18% more answers.

## The 300 ms bound

At 4× with four hops, p95 was 311 to 703 ms over 12 seeds. Counting the slow answers showed two sources. Waiters that are served after the fall are 4% of all, which any
limiter must allow if it leaves no capacity idle. The rest were on the slow route, which had room for its mean demand but not for chance.

A trace of the cluster with half its requests slow showed a second fault. Its limit swung between 850 and 1,850, since each value is computed from the one of 2 s before, and nothing damps that.

| change | four hops at 4×, p95 | half slow at 2×, p95 | half slow at 4×, slowest from 2 s after the fall |
| --- | --- | --- | --- |
| Old | 311 to 703 ms | 579 to 785 ms | 0.7 to 1.8 s |
| Room for chance | 245 to 329 | 562 to 811 | 0.6 to 1.8 s |
| And a pace of 1.25 times the limit, not 1.5 | 247 to 380; one seed over 300 | 444 to 688 | 1.1 to 1.9 s |
| And the limit smoothed over the route's work (**kept**) | the same | 231 to 272 | 117 to 151 ms |

Keeping an eighth or a quarter of the limit from old waiters changed nothing. The test's seeds meet 300 ms again. **One other seed in twelve does not**, at 367 ms.

## Counted retries

Marked retries had been [rejected](overload.md#retries-again), because callers in a closed loop come straight back as new and starve the others. A count in place of a mark cures that.
Retries get every fifth turn, and the most refused go first. So they form a queue, and not a lottery. The Go client now sends the count, and gRPC and Envoy have counters of their own.

| 1,000 requests/s of capacity, one seed | not counted | counted |
| --- | --- | --- |
| Go client, 40 s at 2× and then 0.5: recovery, with 2 and 24 gateways | 64, 66 s | 1, 2 s |
| The same, then 0.7 | 77, 77 s | 2 s, and **62 s**, though p99 was 374 ms from 2 s on |
| Requests given up, after a fall to 0.5 and to 0.7 | 6,364 and 10,494 | 8,561 and **21,078** |
| Clients that retry at once for 10 s, then 0.5: recovery | 7, 7 s | 1, 1 s |
| 6,000 and 12,000 callers in a closed loop: given up | 132 and 1,239 | 0 and 534 |

More is given up after a fall, because new requests no longer share the backlog's wait. Clients that do not count still need 6 to 7 s.

## On real processes

`bench/overload -cores 1 -cpu 2`, on three cores of a host with a load average of 20 to 70. The best rate moved between 415 and 597 requests/s, and the capacity moved within runs.
The first three counted runs, and the new ones above them, were made before stuck requests stopped counting as an outage.

| load | limiter | % of the best rate | recovery, s | prompt from 2 s after the fall, % |
| --- | --- | --- | --- | --- |
| 2× | old | 83 | 0 | 100 |
| | new | 98 | 0.1 | 100 |
| 2×, `-retry` | old | 86 | 6.4 | 95 |
| | new | 101 | 6.3 | 91 |
| 2×, `-retry -count` | new | 88, 85, 105, 98, 94, 62 | 5.1, 2.5, 0, 5.7, 2.5, 5.3 | 100, 100, 100, 94, 100, 74 |
| | retries left out of the demand ([patch](patches/overload-discount-retries.patch)) | 91, 79, 87 | 2.4, 5.9, 0.1 | 98, 97, 100 |

Recovery lasts until the last request that took over 500 ms. **By that measure the 2 s was met in one run of six**, and no quiet host was tried. The patch shortens the queue by about
50 ms, but in the model it gave 24 gateways some slow answers for 58 s, so it is not kept.

The audit's `TestLoseAShardAndGoOnWithoutIt` passed three runs of three. Its gateways refused nothing in the two whose logs we read, so they did not exercise the probe.
`TestCutAndLostMachineInAnOverload` is too much for three busy cores: its generator fell behind in three runs of the new limiter and two of three of the old. A fourth new run met a panic in the planner.
The new limiter did 7,649, 10,063 and 11,299 attempts, and the old 10,192, 10,429 and 13,867. That may be a loss, or the host. A fifth run, with the planner fixed, passed with 12,393.
