# shedding-outlasts-overload

**Found by** a model that made a loosened test strict again. In the limiter's model, a gateway refused for 40 to 50 s after an overload, at a fifth of
the capacity. It needs no outage: any overload or loss of CPU does it, if a delay of 100 ms or more remains afterwards. v0.5.0 had probes for this.

**Cause.** A line takes such a delay for a queue. Only its floor could end that, which rests for 30 s and then rises by a fifth each second.

**Fix.** A line whose demand does not explain its shedding, and whose delay has been level for 1.5 s, excuses that delay and admits more. If the delay
grows by 50 ms, it withdraws the excuse and pauses for 2 to 16 s (`trial.go`).

| Last refusal after the end, with a delay of 100 to 500 ms (12 runs each) | before | after |
| --- | --- | --- |
| 3× the capacity, with a partial outage | 40 to 52 s | 6 to 8 s, of which 4 to 7 s are the outage's own backlog |
| 3× the capacity | 27 to 42 s | 0 to 1 s |
| 2×, with clients that retry for 10 s | 35 to 52 s | 7 to 16 s |
| Half the CPU for 10 s, with clients that leave after 1 s | 44 s to never | 1 to 8 s |
| 30% of the CPU for 10 s | 43 to 52 s | 2 to 7 s, and 18 and 23 s in two runs |
| The same for 40 s | 12 to 29 s | 10 to 15 s, and 29 s in one run |

**Cost.** While a fleet lacks the CPU for its usual load, gateways try in turn, each from the queue that the others made. With 100 gateways the median
answer then takes 0.7 s, where it took 0.3 s. With 6 it takes up to 0.18 s, where it took 0.14 s. As many requests are served.

**What failed.** Raising the floor quickly cured as much, but the floor follows a real queue up to 850 ms, and nine tests failed. So did trying whenever
a line served less than its best rate, since bursts inflate that. A trial that begins while a queue drains excuses far too much.

**Tests.** `TestSheddingEndsWithItsCauseThoughADelayRemains` and `TestSheddingThatBeganInAPartialOutageEnds`. All of this is from the model.
