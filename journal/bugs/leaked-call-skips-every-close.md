# One leaked call kept every module of its process from closing

- **Found by:** a model testing how processes stop. A handler never returned, and at the next deploy another module's `Close` stored none of 100 acknowledged events.
- **Cause:** A stop waited for every handler before it closed any module, unless the process was already sick. The node then killed it.
- **Fix:** Once some call has leaked and none is live, the stop goes on. It waits for attempts and detached goroutines as usual, and each module closes as soon as its own calls have ended.
- **Cost:** A leaked call that goes on finds the other modules closed. The process still stays until its node kills it, since the call may yet return and let its own module close. So that deploy took 118 s.
- **Test:** `TestALeakedCallSkipsNoStepOfAStop` checks the order of the steps. It was seen to fail with the old rules, and passed 20 runs with the race detector under load. The finder's script now stores all 100 events.
