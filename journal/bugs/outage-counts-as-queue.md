# A dead module made the gateway refuse requests as overload

- **Found by:** a model reading the gateway, and then `TestAFaultTakesEveryReplicaOfAModule`.
- **How it showed:** After a module had had no replica for 12 s, its route refused a request as overloaded although the module was back.
- **Cause:** A call waits 3 s for a replica, and each such wait counted as time in a queue, so the gateway lowered the route's limit.
- **Fix:** The wait counts only if a replica takes the call in the end, and not at all if the module was awaited.
- **Cost:** During an outage, only a route's quota of open requests bounds those that wait.
- **Test:** `TestWaitingInVainForAReplicaIsNoQueue`.
