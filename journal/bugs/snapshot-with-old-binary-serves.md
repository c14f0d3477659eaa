# A shard whose hosts went back to before the upgrade served its old rows

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** Snapshots of whole hosts had the binary of v0.7.0 too. The shard read confirmed records as absent, and `status` showed no problem.
- **Cause:** Only the shard compared its rows with the managers' mark, and that release does not.
- **Fix:** The managers stop an embedded shard that has shown them a mark and now has the older format. A client that knows of a commit uses no server that ignores its testimony.
- **Tests:** `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots` and `TestAWitnessUsesNoServerThatHasGoneBackToThePreviousRelease`.
