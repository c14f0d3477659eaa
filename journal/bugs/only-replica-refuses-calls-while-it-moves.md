# Calls were refused while a module's only replica moved or restarted

- **Found by:** a model checking the exceptions in the guarantees.
- **How it showed:** With no fault, a `drain` of the machine of a `MaxReplicas(1)` module failed about 4 s of its requests. So did the restart of a
  node whose module had no room elsewhere.
- **Cause:** A call waited 3 s for a replica, and its router could not tell a planned gap from an outage.
- **Fix:** The manager lists with each machine's peers the modules whose next replica is on its way. Their calls wait until their deadlines.
  That wait is not counted as a queue, so the gateway does not take it for overload.
- **What is not awaited:** a module whose process has crashed or failed to open, one whose machine died with no room elsewhere, and one that has been
  absent for 5 minutes. Waiting for those would spend the deadline of a caller that could have done without the module.
- **What we missed at first:** A `Close` on the restarting node would have awaited a module that cannot return until that `Close` has. Our first
  rule for that [was wrong both ways](only-replica-awaits-its-own-successor.md).
- **Cost:** Requests pile up for the length of the gap, within their route's quota. Programs need this release's library.
- **Tests:** `TestOnlyAReplicaThatIsOnItsWayIsAwaited`, `TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay`, `TestACallThatWaitsReachesTheNextReplica`
  and `TestAWaitForAReplicaIsNotTakenForAQueue`.
