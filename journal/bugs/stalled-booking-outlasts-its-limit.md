# stalled-booking-outlasts-its-limit

**Found by** CI. In `TestAShardThatStallsGetsNoMoreCalls` a booking took 1.02 s, where the limit was 8 stalls of 120 ms. That happened in 2 runs of 160.

**Cause.** The test drew the three servers' times of stalling from a generator that every packet also draws from, so its seed did not fix them. We set them, and traced the slow bookings.

| The nearer follower stalls this long before or after the leader | The slowest booking of a run |
| --- | --- |
| Up to 80 ms | 164 to about 380 ms |
| 80 to 120 ms, which is one draw in nine | 210 ms to 1.75 s |

In the second case a majority hardly ever runs together, so every hop waits for a stall. The slow bookings had waited for three things.

1. **Their two writes,** which took up to 480 ms each. The slowest such booking took 972 ms.
2. **Their turn.** Writes that take 240 to 480 ms are a standing queue, so a gateway paces new work, and holds a booking for 500 ms. The bookings of 1.02 s were these.
3. **A repair,** in those of 1.7 s. That was [the product's fault](stalls-have-commits-repaired.md).

**A wrong guess.** We thought that the writes waited for one of the 32 places among the batches. With 512 places they were as slow.

**Fix.** The third is fixed. The first two are what the fault and the rule for pacing give, so the test's limit was wrong for those draws.
The seed now fixes the times, and every run of the test has both cases. The first keeps the limit of 8 stalls. The second allows 11, and the wait for a turn. Neither allows a repair, where the old test allowed 15.

The simulation also read the host's own clock for leases, pauses and steps of the date, except under the race detector. It now reads only simulated time.

**The other limits.** We measured every figure that the simulation bounds. The thinnest margin is that of `TestJobsYieldToBookings`, whose median booking may take 280 ms.

| Threads | With jobs that yield | With jobs that do not |
| --- | --- | --- |
| 4 | 86 to 219 ms, in 178 runs | 332 to 409 ms, in 6 |
| 1 | 70 to 172 ms, in over 200 | 166 to 240 ms, in 6 |

One thread would widen the margin, but the test would then pass with no yielding, so it keeps its threads.
