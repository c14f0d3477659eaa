# A restore of the managers serves a build that was about to be rolled back

- **Found by:** a model reading the judge. A backup that is taken between a bad build's cut and the cut of its rollback names that build as the one that serves.
- **Cause:** A restore drops every rollout that was under way, and starts the serving build again with no watch. The old version's traffic, against which it would be judged, is from before the restore.
- **Open.** `TestABackupFromABadBuildsWatchBringsBackNoBadBuild` is expected to fail. `placewell rollback` goes back.
- **Why it was not fixed:** Going back at every such restore would undo a good build far more often than a bad one. It could also leave nothing serving, since the store may by then hold records that the earlier build cannot read.
  A fix has to carry the judge's notes to the version that the restore starts, and judge that.
