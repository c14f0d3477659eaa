# Requests that had waited escaped their route's quota

- **Found by:** a model that ran the case [streams-take-every-descriptor](streams-take-every-descriptor.md) again. It failed in 2 runs of 13.
- **How it showed:** A node with 4,096 descriptors got 4,200 event streams. It started 4,062, against a quota of 2,867. No other route and no health check was answered
  for as long as they stayed open, and `status` had no notice.
- **Wrong guess:** [An earlier check](../check-promises.md) saw this once, and blamed a starved host. A dump of the node's goroutines showed the streams running.
- **Cause:** The quota of running requests was checked only as a request arrived, and it does not count those that wait for their turn. A new gateway makes most of a burst
  wait. If the whole burst arrived before many had started, all of it passed the check, and all of it started later.
  The waiters also had a quota of their own, so the two together could have 140% of the descriptors.
- **Fix:** A request that has waited is checked again before it starts. One route's running and waiting requests together get at most 70% of the descriptors.
  The case then passed 30 runs of 30. Its refused clients keep their connections, which left the node without a descriptor for about a second, until [a later fix](connections-take-every-descriptor.md).
- **Cost:** A request that does not wait pays nothing. Under a low limit on open files, fewer may wait.
- **Test:** `TestWaitersCannotStartBeyondTheQuota` and `TestWaitersLeaveDescriptorsFree`.
