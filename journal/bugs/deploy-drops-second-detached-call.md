# A deploy dropped a call that a detached method had detached

- **Found by:** a model testing the core.
- **How it showed:** With no fault, the old version retired while such a call ran. Its next call was refused, six answered orders were never stored, and
  `deploy` exited 0.
- **Cause:** Each process said once that it was quiet. A call from another could then give it work.
- **Fix:** The leader asks in rounds, until one finds every process quiet and none has served a call since the round before. All were then quiet at one instant.
- **What failed:** Letting a process take its word back leaves a race between two machines' reports. Holding a reply until its leftover work has ended would
  change what calls mean.
- **Cost:** Every drain takes at least one more round, of about 50 ms and a trip to the machines. A goroutine that calls other processes without end makes it
  wait the whole 30 s. A served call pays one atomic load.
- **Test:** `TestBlueStaysWholeUntilARoundFindsNoProcessStirred` and `TestAQuietProcessSaysThatItHasServedACallSince` cover the two halves, and cannot be
  compiled without the fix. The tester's script failed before it, and passes.
