# judge-ignored-tasks

**Found by** the model that wrote tasks, which left it open. A release whose tasks all failed was called good, and each task without retries gave up. It was never released.

**Fix.** A replica gives the notice `task_failing` while the first attempts of one kind fail in a row, and the judge counts those as it does the failures of background work.

| Choice | Reason |
| --- | --- |
| Failures in a row, and not all failures | Many programs have some tasks that fail. Those would either condemn a good build, or excuse a bad one as usual. |
| First attempts only | A few tasks that can never succeed keep coming back as retries. |
| The median replica | One sick machine is no fault of the build. |

**What it misses.** A build that fails only some of its tasks, whose attempts hang beyond the watch, or whose replicas get under five tasks each in it.

**Tests.** `TestOnlyFirstAttemptsThatFailInARowAreReported`, and the audit's `TestTasksThatAllFailRollTheirReleaseBack`.
