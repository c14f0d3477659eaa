# sweep-aborts-readers

**Found by** a model testing the core. During the sweep of `deploy --erase`, 21 of 613 transactions that only read were aborted. Nothing was lost.

**Cause.** A sweep gives each record that it rewrites a new revision, and a commit takes any other revision for a change.

**Fix.** A swept row keeps its former revision too, which only the check of a read accepts. Keeping the revision itself would let a writer that holds the old bytes undo the sweep, as
[a retry of tasks did](task-retry-undoes-sweep.md). A transaction that reads two revisions of a record now leaves the verdict to its commit.

**Cost.** A swept row of format 4 has about 10 more bytes until its next write. A backup's file leaves them out. A real conflict between two reads is found later.

**Test.** `TestASweepAbortsNoReader`, which was an expected failure. It passed 20 runs with the race detector.
