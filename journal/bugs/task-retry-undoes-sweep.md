# task-retry-undoes-sweep

**Found by** a model testing recoveries and upgrades. `task retry --all` was suspended during a sweep. It then wrote back 256 arguments of the old schema, which the next release could not read.

**Cause.** The rename carried the argument that the command had read, and checked no revision.

**Fix.** The command's rename names the revision, and a task that has changed is read again. `task drop` used to pass over such a task in silence, and now deletes it.

**Cost.** A server of v0.7.0 ignores the revision, so the command is refused while one answers.

**Test.** `TestARetryKeepsWhatASweepHasWritten` and `TestUpgradeOfTheStoreComesBeforeATaskIsRetried`.
