# A deploy dropped a detached call on a machine that was draining

- **Found by:** a model testing the core.
- **How it showed:** With no fault, a deploy during a drain retired the old version under a detached call. Its next call was refused, and `deploy` exited 0.
- **Cause:** A stopping process follows no orders, so it cannot say that it is quiet, and it was taken to be.
- **Fix:** It counts as working until it exits. So does one that is being replaced.
- **Cost:** A deploy can wait its 30 s for a process that is slow to stop.
- **Test:** `TestAVersionIsNotQuietWhileOneOfItsProcessesStops` failed before the fix.
