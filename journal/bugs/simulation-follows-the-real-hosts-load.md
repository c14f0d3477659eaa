# The store's simulation followed the real host's load

- **Found by:** a model that repeated the tests of a starved shard on busy cores. `TestAShardThatStallsGetsNoMoreCalls` and `TestJobsYieldToBookings` both failed in one run of eight, which was among the slowest.
- **Cause:** The simulated managers balance the shards' leads by `clock.Now` and `/proc/stat`, which are both real. A quick run ends before the balancer's window of 3.5 s has passed.
  In a slow one it moved a starved shard's lead, which holds up every write. With `clock.Now` running 15 times as fast, 18 of 20 runs failed.
- **What failed:** Stopping the managers, as two other tests do. A server that has not read its rows for 2 s of real time waits for their reminder, so 5 of 32 such runs still failed.
- **Fix:** The simulation's managers leave the leads alone. All 32 such runs then passed. Package `leads` has a model of its own, and the scenarios move leads on real processes.
- **Reminders go by `clock.Now` too.** At 60 times the real speed, four tests failed for them. So under the race detector, where a run is slowest, that clock now follows the simulated time.
  Without the detector, a test with limits on simulated time can still fail if its process is stopped for 2 s.
