# dropped-rollback-leaves-build-unjudged

**Found by** a model testing the operator's tools. A rollback ended a deploy's watch and was then aborted. The bad build served, and repeating the deploy exited 0.

**Cause.** The rollback marked the deploy as undone when it was queued, and its drop corrected nothing. Likewise a twin of a doubtful or bad version was recorded as good.

**Fix.** A dropped rollback clears that mark, and a version that it left unjudged is `doubtful`. So is a twin of a doubtful or bad one.

**Cost.** Deploying such a build again gives status 3 until the build or its settings change.

**Test.** `TestADeployWhoseRollbackIsDroppedIsDoubtful` and `TestABadBuildThatIsDeployedAgainIsNotCalledGood`.
