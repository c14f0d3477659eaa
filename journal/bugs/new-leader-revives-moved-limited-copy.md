# A new leader gave a module that had moved back to its stale copy

- **Found by:** a model testing replica limits on a real cluster.
- **How it showed:** A `MaxReplicas(1)` module moved away from a paused machine, and the leader changed. That machine returned while the module's new one
  was absent. Its old copy served again from stale memory, or wrote in `Close`, so after a confirmed 44 the next number was 34.
- **Cause:** A planner took whatever a machine ran when it first saw it, and stopped a copy beyond the limit only if it could see both. One leader did the same
  after forgetting a machine, which takes 10 minutes.
- **Fix:** The log names the machine that was last told to start such a module. A copy on any other is stopped, and must have gone before the module starts there again.
- **Not taken:** The layout cannot tell, since it may name the machine again before the old copy has heard anything. Reopening the module after every lapse
  of the lease would cost it its memory and its `Close` at each outage of the managers.
- **Cost:** One more entry in the log each time that such a module moves.
- **What is left:** Nothing that we know of. A leader whose disk was full used to log no name. A decided plan is logged as a repair, which nearly full disks take. If the log refuses all the same, the nodes get no plan that adds a limited copy.
  A tester, which is a model, ran this case with nearly full disks under all managers, and the numbers went on rising. Disks with no free byte were not tried.
- **Test:** `TestAnOnlyCopyThatHasBeenSucceededMustCloseBeforeItRunsAgain`, `TestANewLeaderKeepsAnOnlyCopyThatHasNotMoved`, and the tester's script in both its modes.
