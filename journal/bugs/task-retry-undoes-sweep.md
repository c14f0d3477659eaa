# task-retry-undoes-sweep

**Found by** a model testing recoveries and upgrades. `task retry --all` was suspended during a sweep. It then wrote back 256 arguments of the old schema, which the next release could not read.

**Cause.** The rename carried the argument that the command had read, and checked no revision.

**Fix.** The command's rename names the revision, and a task that has changed is read again. `task drop` used to pass over such a task in silence, and now deletes it.

**Cost.** None. A shard that a server of v0.7.0 leads ignores the revision, as it did before.

**Test.** `TestARetryKeepsWhatASweepHasWritten`.
