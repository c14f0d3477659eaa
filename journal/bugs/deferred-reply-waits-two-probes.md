# A write whose receipt was lost could wait for two probes

- **Found by:** `TestAHalfReachableServerCostsOneShortWait`, which failed once with an update of 65 ms against its limit of 50 ms.
  The simulation's threads are not seeded, so it did not fail again in about 400 runs. But 5 of 286 runs took 29 to 45 ms, where 21 ms is usual.
- **Cause:** The leader defers its reply until the client pings, and the client pinged only after 20 ms of silence. Any frame that came just after the
  write was sent was noticed at the first tick, 20 ms later, and the silence was counted from there. A trace of a run of 46 ms showed that.
- **A wrong guess:** A reply that a ping had fetched counted as a slow call, and doubled the probe for the next write. Fixing that alone left 6 of 225 runs at 38 to 46 ms.
  That fix is kept, since the two together would explain 65 ms. That sum was never traced.
- **Fix:** A call whose reply may be deferred gets a ping once it has waited for a probe, whatever has been heard. The longest of 180 runs then took 27 ms.
- **Cost:** At most one more ping for each write that outlasts the probe, and a look at the calls under way at each tick.
- **Test:** `TestADeferredReplyIsFetchedAfterOneProbe`.
