# A route refuses requests as overload after its own module has returned

- **Found by:** a model reading the gateway, as a lead. It was shown in the gateway's tests, and not on real processes.
- **How it shows:** The module of a route that takes 2 s had no replica for 20 s. Of the requests that came after it was back, at 40 a second, 38 were refused.
  Routes of 1 ms and 15 s refused none.
- **Cause:** [The fix for calls between modules](outage-counts-as-queue.md) missed the gateway's own wait for a replica, so the line is shedding when the outage ends.
- **A first try:** Telling the limiter nothing of a request that was never sent cured the test. But on four cores of a busy host, `TestCutAndLostMachineInAnOverload`
  then passed once, refused one request too late once, and once did not count because its generator fell behind. Without the change it passed 4 of 4 runs.
  Those are too few to blame the change. Yet starved replicas also look absent, so it may hide a real overload, which is worse. It was not kept.
- **Fix:** The same change. A line that sheds keeps its limit without news, so starved replicas that look absent cannot open it. Requests that were sent still count.
- **Test:** `TestAnEntryModulesOutageIsNoOverload`.
