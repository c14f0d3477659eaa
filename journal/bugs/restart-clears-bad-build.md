# restart-clears-bad-build

**Found by** a model testing the operator's tools, as a lead, and by a model reading its first fix. `deploy --again` recorded `good`
for a bad build that a rollback had restored, for one that had regressed after its verdict, and for one that was never judged.

**Cause.** A version that is the same as the one before is not compared. It was good unless that one version had a worse verdict, and a rollback has none.

**Fix.** It takes the latest verdict on its binary and settings, with `doubtful` for `bad`, and `untested` if there is none. It is doubtful if the version before was regressed when it began.

**Cost.** Such a build stays doubtful through restarts. Only the leader that saw a regression remembers it.

**Tests.** `TestARestartDoesNotClearABadBuildThatWasRestored` and `TestARestartDoesNotClearABuildThatHasRegressed`.
