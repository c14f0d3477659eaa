# drop-of-held-misses-idle-shards-tasks

**Found by** a model testing the fixes since v0.7.0. With the nodes stopped, 20 restored tasks fell due. `task drop --state held --all` dropped none, and all ran after `task resume`.

**Cause.** The commands judged what was due by the shards' last commits, and only a runner woke an idle shard.

**Fix.** The commands wake each shard before they take its time.

**Cost.** `retry`, and `list` or `drop` of held tasks, make one write at each idle shard, which changes no record.

**Test.** `TestARestoredTaskIsHeldOnAnIdleShard`.
