# After a drain, an idle cluster refused requests as overload

- **Found by:** a model checking a record of requests under faults.
- **How it showed:** A route of 15 s called a `MaxReplicas(1)` module whose `Close` took 2 s. From 20 s after that module's machine was drained, up to 5% of the
  route's requests were refused.
- **Cause:** A module's calls do not await a replica whose predecessor is still stopping, so their wait counted as a queue. The gateway heard of it over the
  next 15 s, as each request ended, and took it for a standing one.
- **Fix:** No wait for a replica that is on its way counts as a queue.
- **Cost:** None.
- **Test:** `TestWaitingForAReplicaToStopIsNoQueue`.
