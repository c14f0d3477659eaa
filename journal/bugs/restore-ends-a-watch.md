# A restore of the managers serves a build that was about to be rolled back

- **Found by:** a model reading the judge. A backup that is taken between a bad build's cut and the cut of its rollback names that build as the one that serves.
- **Cause:** A restore drops every rollout that was under way, and starts the serving build again with no watch. The old version's traffic, against which it would be judged, is from before the restore.
- **Fix:** The version that a restore starts takes over the watch, and is judged against the notes that the backup holds. If the verdict was bad and its rollback was waiting, that verdict is given again at the cut.
  The build is then rolled back in the ordinary way, with the ordinary check that the earlier one can read the store.
- **Not chosen:** Going back at every such restore would undo a good build far more often than a bad one, and could leave nothing serving.
- **Cost:** The bad build serves until its second verdict. A good one may be rolled back for failures that the restore causes, such as reads of an index that is being filled, but only if the backup fell within its watch.
- **Tests:** `TestABackupFromABadBuildsWatchBringsBackNoBadBuild`, which was an expected failure, and `TestABackupFromAGoodBuildsWatchKeepsIt`.
