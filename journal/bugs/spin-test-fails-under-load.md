# The test of calls that spin failed on a busy machine

- **Found by:** a model repeating the tests. It then failed in 1 of 19 runs, at a load average of about 250 on 32 cores.
- **How it showed:** In `TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced`, requests still failed 1.9 and 3.6 s after the process had noted that its calls spin. The limit is 1 s.
- **Cause:** In most runs the withdrawal takes effect within 50 ms, so the way through the manager is quick. By reading, the rest is lost in the process: a goroutine that is
  preempted, or waits for a reply, runs again only after every spinning call's turn. Other requests to that process took 2.1 and 3.8 s in those two runs.
- **Tried:** I had a withdrawal sent at once, without waiting for the reply to the last status. The test still failed in 1 of 30 runs, so I left that out.
- **Also tried:** Starting the test's second when `status` shows the notice. That left the process's own delay unbounded, so [a review](../changed-tests.md) undid it.
- **Open:** On a starved host, a process whose calls spin can go on getting requests for seconds after it has noticed. The test can then fail.
- **Not taken:** The process could refuse calls until the managers have heard. It cannot tell whether the other replicas spin too, so under a plain overload every replica would refuse.
- **Test:** `TestAProcessThatKnowsItsCallsSpinTakesNoMore` is an expected failure. It shows that nothing but the managers' word keeps calls away, and not the delay itself.
