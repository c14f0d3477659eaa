# One leaked call kept every module of its process from closing

- **Found by:** a model testing how processes stop. A handler never returned, and at the next deploy another module's `Close` stored none of 100 acknowledged events.
- **Cause:** A stop waited for every handler before it closed any module, unless the process was already sick. The node then killed it.
- **Fix:** Once some call has leaked and none is live, the stop goes on. It waits for attempts and detached goroutines as usual, and each module closes as soon as its own calls have ended.
- **Cost:** A leaked call that goes on finds the other modules closed. The process still stays until its node kills it, since the call may yet return and let its own module close. So that deploy took 118 s.
- **Test:** `TestALeakedCallSkipsNoStepOfAStop` checks the order of the steps. It was seen to fail with the old rules, and passed 20 runs with the race detector under load. The finder's script now stores all 100 events.

## An attempt that hangs

A task's attempt that never returned did the same: after SIGTERM, none of 100 events was stored. A stop now waits for attempts only until they count as lost, and all 100 are stored, after a deploy too.
`TestAStopWaitsForAnAttemptOnlyUntilItCountsAsLost` was seen to fail, and passed 20 runs with the race detector under load.

## The module in which the work hangs

- **How it showed:** That module never closed, so it stored none of its 100 events. A call from another process that never counts as leaked, such as one with no deadline, kept every module from closing.
- **Cause:** `Close` had to follow its module's work, even when the process was about to be killed. And a stop's wait for calls had no bound of its own.
- **Fix:** Where the process used to end, it now runs each `Close` that has not begun, and gives it 30 s. That is 90 s after the closing began, or at once in a sick process with only leaked calls.
  The work under way first fares as if the lease had lapsed, so its caller is not told that it succeeded, and an attempt counts as failed. The module stays busy until its work or its process ends, so `MaxReplicas` holds.
  A stop waits for calls and attempts until the longest timeout has passed, or the managers have found no request in flight.
- **Cost:** A `Close` may overlap a call that hangs. Nodes and managers allow a stopping process up to 30 s more. If `Close` needs a mutex that the hung call holds, it still stores nothing, and a sick process takes 30 s longer to exit.
- **Not taken:** Closing as soon as a call has leaked would make such a deploy quick. But a call that is only a few seconds late would then meet `Close`, which has always waited for it.
- **A mistake:** The first version ran `Close` under a `sync.Once`. A second caller's wait for that stops the clock of `synctest`, and a new test hung.
- **Tests:** `TestAModuleClosesThoughOneOfItsCallsHangs`, which was an expected failure, `TestAModuleClosesThoughItsBackgroundWorkHangs`, `TestACallThatReturnsDuringItsModulesCloseIsUnknown` and `TestALeakedCallSkipsNoStepOfAStop`.
