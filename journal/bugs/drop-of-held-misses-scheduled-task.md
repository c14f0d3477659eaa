# drop-of-held-misses-scheduled-task

**Found by** a model testing the fixes since v0.7.0. The store was restored to an instant before a daily task had run. `task drop --state held --all` dropped nothing, and after `task resume` the task ran again.

**Cause.** The commands saw only stored tasks. A schedule's task is not stored until a runner sends it again.

**Fix.** The commands also read the schedule's record, and work out the task that a runner would send. `list` shows it, and `drop` moves the record past it. No format changes.

**Cost.** `retry` gives an error for that task until its module serves. A record outlives its schedule, so a kind that has lost its schedule may list one held task that would never be sent. The `placewell` command now carries the database of time zones.

**Test.** `TestAScheduledTaskIsHeldBeforeItIsSentAgain`.
