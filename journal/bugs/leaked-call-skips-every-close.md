# One leaked call kept every module of its process from closing

- **Found by:** a model testing how processes stop. A handler never returned, and at the next deploy another module's `Close` stored none of 100 acknowledged events.
- **Cause:** A stop waited for every handler before it closed any module, unless the process was already sick. The node then killed it.
- **Fix:** Once some call has leaked and none is live, the stop goes on. It waits for attempts and detached goroutines as usual, and each module closes as soon as its own calls have ended.
- **Cost:** A leaked call that goes on finds the other modules closed. The process still stays until its node kills it, since the call may yet return and let its own module close. So that deploy took 118 s.
- **Test:** `TestALeakedCallSkipsNoStepOfAStop` checks the order of the steps. It was seen to fail with the old rules, and passed 20 runs with the race detector under load. The finder's script now stores all 100 events.

## An attempt that hangs

A task's attempt that never returned did the same: after SIGTERM, none of 100 events was stored. A stop now waits for attempts only until they count as lost, and all 100 are stored, after a deploy too.
`TestAStopWaitsForAnAttemptOnlyUntilItCountsAsLost` was seen to fail, and passed 20 runs with the race detector under load.

## What is left

The module in which the call or attempt hangs never closes, since its `Close` must follow its calls. And by reading, a hung call from another process that never counts as leaked,
such as one from background work or with no deadline, still keeps every module from closing.
`TestAModuleClosesThoughOneOfItsCallsHangs` shows the first, as an expected failure. Running `Close` beside a call that has leaked is the fix left to try.
