# drop-of-held-tasks-misses-due-ones

**Found by** a model testing recoveries and upgrades. Straight after a restore, `task drop --state held --all` dropped none of 5,000 finished tasks, and `task resume` ran them all again.

**Cause.** A task was stored as held only once a runner had claimed it, and the commands looked only at the stored state.

**Fix.** For `list`, `drop` and `retry`, a task is held if it is restored, not resumed, and due or claimed. They read the states in the order in which a task passes through them, and go round again if one has moved.
A restored attempt that is lost and has retries goes straight to held. `retry` cannot move a claimed task, which could then slip behind a sweep, so it reports those that stay claimed.

**Cost.** These commands also read the due and running tasks of their kind.

**Test.** `TestARestoredTaskIsHeldBeforeAnyRunnerHasFoundIt`, `TestARetryOfHeldTasksFindsTheDueAndReportsTheClaimed`.
