# A replica could find no tasks for good

**Found by** the full audit. `TestTasksThatAllFailRollTheirReleaseBack` failed in two runs of eight, because a build whose tasks all failed was called good. It was never released.

**Cause.** The pause between a runner's polls had been random. When a process's runners began to [take their turns together](../idle-task-kinds.md), only the first turn stayed random.
A process whose turns came just after another's then found almost nothing, for as long as both lived. Two machines split the tasks in quarters: 25 and 77, 52 and 53, 72 and 33.
In a run that failed, they logged 1,278 and 103 failures, retries included. The judge goes by [the median replica](judge-ignored-tasks.md), and one that runs no first attempt reports nothing.

The same change made all replicas wake at the same instant for a schedule. They all tried to send its task, and did so up to 5 s later than before.

**Wrong guess.** The judge had just been rewritten, and was the first suspect.

**Fix.** Where there are several replicas, each turn comes late by a random part of half its length, which a process's runners share. A schedule's pause is random again.

**Tests.** `TestEachReplicaGetsItsShareOfASteadyTrickle` failed 20 times in 20 without the fix, and `TestReplicasDoNotAllWakeAtOnceForASchedule` 3 times in 3.
