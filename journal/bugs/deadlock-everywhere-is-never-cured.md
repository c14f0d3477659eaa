# A deadlock on every replica was never cured

- **Found by:** a model reading the manual against the brief.
- **How it showed:** A method that had deadlocked everywhere failed its requests until an operator deployed again. `status` did name it.
- **Cause:** A process asked to be replaced only if the method worked in another. A shared stall was taken for a hung dependency, however long it lasted.
- **Fix:** Once three calls have leaked, the other replicas are stalled too, and none has finished for the route's timeout and two minutes, each
  process in which the method once worked asks to be replaced. They take turns as usual. A successor that never works does not ask.
- **Cost:** A dependency that hangs for that long, under calls that ignore their context, costs each replica one restart. The turns stop if a
  successor cannot open.
- **Test:** `TestADeadlockOnEveryReplicaIsReplacedOnce`, and the scenario `TestADeadlockOnEveryReplicaIsCured`.
- **A second step:** A `Job` that hung was not noticed, since one that waits for ever looks just like a consumer with an empty queue. So only the job can say: `Heartbeat` makes a promise, and a
  run that breaks it is left behind, fenced and started again. A job that promises nothing is not restarted on a guess. It gets a notice after two silent hours, which is less than the time
  between a customer's deploys. The tests are `TestAJobThatHangsIsNoticed` and `TestAJobThatMissesItsHeartbeatIsStartedAgain`.
- **What is left:** Calls that all give up at their deadlines everywhere look like a dependency's outage, and are only
  reported.
