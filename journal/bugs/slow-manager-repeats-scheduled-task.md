# slow-manager-repeats-scheduled-task

**Found by** a model testing recoveries and upgrades. With the managers' clocks 30 s slow, a scheduled task ran again after a restore, and was never held.

**Cause.** A task that is sent again counted as restored only if its time was before the generation's date, which is by one manager's clock.

**Fix.** The first runner in a new generation notes in the schedule's record the later of its own time and its shard's. Those are the clocks by which tasks are sent. Every task up to that moment counts as restored.
The record has two more numbers at its end, which a program of v0.7.0 ignores and drops.

**Cost.** A time that falls between the restore and the first runner's start is held too. In a store that was restored and never resumed, so is one that falls in the deploy from a build of v0.7.0.

**Test.** `TestAScheduledTaskFromBeforeARestoreIsHeldWhateverTheManagersClock`.
