# The test of calls that spin failed on a busy machine

- **Found by:** a model repeating the tests. It then failed in 1 of 19 runs, at a load average of about 250 on 32 cores.
- **How it showed:** In `TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced`, requests still failed 1.9 and 3.6 s after the process had noted that its calls spin. The limit is 1 s.
- **Cause:** In most runs the withdrawal takes effect within 50 ms, so the way through the manager is quick. By reading, the rest is lost in the process: a goroutine that is
  preempted, or waits for a reply, runs again only after every spinning call's turn. Other requests to that process took 2.1 and 3.8 s in those two runs.
- **Tried:** I had a withdrawal sent at once, without waiting for the reply to the last status. The test still failed in 1 of 30 runs, so I left that out.
- **Also tried:** Starting the test's second when `status` shows the notice. That left the process's own delay unbounded, so [a review](../changed-tests.md) undid it.
- **Fix:** A process that finds a method's calls spinning refuses more of them for ten ticks, if another replica exists. Each call that it admitted used to spin too, and so lengthened
  every wait in the process, that of its word to the managers included. The refusal ends by itself, since under a plain overload every replica would refuse and the managers withdraw none.
- **Result:** With 24 busy loops on the test's 3 cores, 9 runs each, the case `spin` failed 14 to 62 requests before and 16 to 32 after, with means of 34 and 21. The last one to fail was sent up to 0.23 s after the
  notice before, and always at least 0.2 s before it after. With 12 loops, 2 runs of 7 after the fix had one 0.3 s after the notice, and none before it did. The rare failure of the test showed in neither version, so its end is not proved.
- **Cost:** Where every replica's calls spin, each refuses them for about 2 s.
- **Test:** `TestAProcessThatKnowsItsCallsSpinTakesNoMore` requires the refusal, and its end.
