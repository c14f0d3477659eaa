# A module waited for its own successor

- **Found by:** a model trying to break the fixes.
- **How it showed:** A `MaxReplicas(1)` module that called itself as it stopped was down for minutes, where it had been for 4 s.
- **Cause:** This was a regression from [letting calls wait for a replica](only-replica-refuses-calls-while-it-moves.md). The successor could not start until
  the call ended. Only a process that stopped as a whole was excused from waiting.
- **Fix:** Only a request's call waits, within its deadline, and not for a module that the request is inside. That is known for the route's module, the
  caller's, and the last four methods by which the request entered a process.
- **Cost:** Such a call is refused after 3 s, as in v0.5.0, so its request fails with no fault. Two such modules that call each other and move together can
  still wait until their requests' deadlines.
- **Test:** `TestOnlyARequestThatIsNotInAModuleAwaitsIt`, which cannot be compiled without the fix. The tester's script failed before it.
- **Open:** `TestTheOnlyReplicaCanCallItselfAsItLeaves` shows the refusal, as an expected failure.
