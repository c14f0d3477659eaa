# A restart for memory killed a long request

- **Found by:** a model testing the last release.
- **How it showed:** A request of 110 s, on a route with a timeout of 10 minutes, died when its process was replaced for a leak.
- **Cause:** A replaced process was killed after 70 s, or after 2 s if it was a module's last replica.
- **Fix:** It has its longest `Timeout` to finish in, [beside its successor](../replacing-processes.md#long-requests).
- **Cost:** Two processes of one slot may share a machine for that long.
- **Test:** `TestASuccessorServesBesideALongRequest` and `TestALongRequestOutlivesTheReplacementOfItsOnlyReplica`. They came in one large commit with the fix,
  and were not run without it. In the case, all three long requests are answered.
