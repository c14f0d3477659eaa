# restored-tasks-wait-for-a-write

**Found by** a model testing the core. After a file's restore into two shards, 6 of 20 resumed tasks had not run 75 s after their time.

**Cause.** A task is due only once its shard's instant has reached it. That is the instant of the last commit, and a shard that no client has written to commits nothing.

**Fix.** A runner that finds a task due by its own clock, at a shard that is over a second behind, sends a write that is sure to lose. The shard commits that verdict. This works with servers of v0.7.0 too.

**Cost.** A machine whose clock is over a second fast adds one such write to each poll that finds a task.

**Test.** `TestATaskFallsDueOnAnIdleShard`.
