# attempt-ends-its-task-after-a-restore

**Found by** a model that read the code. It was never released.

**Symptom.** A task without `Atomic` gave to a counter 2 s into its attempt, and worked for 22 s more. The store was restored to 1 s into the attempt. The counter was then 0, and
the task was listed as running until the old process finished. Then it was gone: not held, not failed and not retried.

**Cause.** The deletion that ends a task named no version, so that a late attempt would not be repeated. But the floor of versions is also how a generation shuts out
those who remember lost writes. This was the only write of a process that changes a record and passed the floor.

**Fix.** The deletion names its version, like every other write. An attempt from before the restore now counts as lost, so its task is retried and held, or gives up.
A rollout waits for attempts before it raises the floor, so nothing changes there.

**Test.** `TestAnAttemptThatOutlastsARestoreDoesNotEndItsTask`.
