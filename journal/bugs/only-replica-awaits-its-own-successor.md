# Open in part: a module waited for its own successor

- **Found by:** two models in turn, trying to break the fixes. The second named its finds stopping-process-awaits-its-own-module and
  local-chain-awaits-its-own-successor.
- **How it showed:** A `MaxReplicas(1)` module that called itself as it stopped was down for minutes, where it had been for 4 s.
- **Cause:** This was a regression from [letting calls wait for a replica](only-replica-refuses-calls-while-it-moves.md). The successor could not start until
  the call ended. Only a process that stopped as a whole was excused from waiting.
- **What failed:** I first excused a call that came from inside the module, going by the request's chain. That missed local calls in the middle of the chain,
  and modules that only share a process. Each still gave an outage of the route's whole `Timeout`.
- **Fix:** Until the old copy has stopped, only new requests at a gateway wait for the next, since they hold nothing. Background work never does.
- **A second step:** That refused every module's calls after 3 s of a slow `Close`. A call now names the only replicas of each process that its chain has left, and waits if its own target is not among them
  (`TestACallIsIndependentOfAnOnlyReplicaUnlessItHasBeenInItsProcess`). Going by whole processes covers what the first attempt missed.
- **What is left:** A call that comes from the old replica's process, or has passed through it, is refused after 3 s of that time.
- **Notes:** A detached call of a request has no deadline, and can wait 5 minutes for a module that never returns.
- **Test:** New rows of `TestOnlyAReplicaThatIsOnItsWayIsAwaited` and `TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay`. The testers' three scripts failed
  before the fix. `TestTheOnlyReplicaCanCallItselfAsItLeaves` shows the refusal, as an expected failure.
