# sweep-aborts-readers

**Found by** a model testing the core. During the sweep of `deploy --erase`, 21 of 613 transactions that only read were aborted. Nothing was lost.

**Cause.** A sweep gives each record that it rewrites a new revision, and a commit takes any other revision for a change.

**Open.** Keeping the revision would let a writer that holds the old bytes undo the sweep, as [a retry of tasks did](task-retry-undoes-sweep.md). So the row would have to keep its former revision as well,
which changes the formats of rows and of backups. That was not built.

**Test.** `TestASweepAbortsNoReader`, which is expected to fail.
