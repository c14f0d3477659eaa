# Open in part: a module waited for its own successor

- **Found by:** two models in turn, trying to break the fixes. The second named its finds stopping-process-awaits-its-own-module and
  local-chain-awaits-its-own-successor.
- **How it showed:** A `MaxReplicas(1)` module that called itself as it stopped was down for minutes, where it had been for 4 s.
- **Cause:** This was a regression from [letting calls wait for a replica](only-replica-refuses-calls-while-it-moves.md). The successor could not start until
  the call ended. Only a process that stopped as a whole was excused from waiting.
- **What failed:** I first excused a call that came from inside the module, going by the request's chain. That missed local calls in the middle of the chain,
  and modules that only share a process. Each still gave an outage of the route's whole `Timeout`.
- **Fix:** Until the old copy has stopped, only new requests at a gateway wait for the next, since they hold nothing. Background work never does.
- **Cost:** Calls from modules are refused after 3 s of that time, as in v0.5.0, so requests can fail with no fault.
- **Notes:** A detached call of a request has no deadline, and can wait 5 minutes for a module that never returns.
- **Test:** New rows of `TestOnlyAReplicaThatIsOnItsWayIsAwaited` and `TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay`. The testers' three scripts failed
  before the fix. `TestTheOnlyReplicaCanCallItselfAsItLeaves` shows the refusal, as an expected failure.
