# Keyed uploads were taken for a leak

- **Found by:** a model testing under stress.
- **How it showed:** 40 uploads of 4.3 MB got their process replaced, and all ended as unknown.
- **Cause:** What the runtime held for open requests counted as the modules' growth.
- **Fix:** The buffers of large requests under way, and their decoded copies, are taken off the growth.
- **Cost:** None. The process still holds each such body twice.
- **Test:** `TestALargeRequestCountsAsHeldWhileItIsServed` and `TestWhatTheRuntimeHoldsForCallsIsNotGrowth`.
