# deploy-misses-task-that-changes-state

**Found by** a model reading the code. It was not seen in a cluster.

**Cause.** The check that refuses a build without a kind of task counted one state after another. It missed a task that went from running back to waiting meanwhile.

**Fix.** It reads all the states of a shard at once.

**Cost.** None.

**Test.** `TestOneReadFindsATaskInAnyState`, which covers the read, and not the race.
