# A shard whose hosts went back to before the upgrade served its old rows

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** Snapshots of whole hosts had the binary of v0.7.0 too. The shard read confirmed records as absent, and `status` showed no problem.
- **Cause:** Only the shard compared its rows with the managers' mark, and that release does not.
- **Fix:** The managers stop an embedded shard that has shown them a mark and now has the older format. A client that knows of a commit uses no server that ignores its testimony.
- **A new client** knew of no commit, and was served until the managers next looked. They now log which shards have been upgraded, and the orders that bring the map name those.
  `TestANewClientUsesNoServerThatHasGoneBackToThePreviousRelease` shows that.
- **Open:** A program that was built with v0.7.0 is still served for that second. Both it and the server run released code, and they connect directly.
  `TestAnOlderProgramUsesNoServerThatHasGoneBackToThePreviousRelease` is expected to fail. Its client stands for such a program by ignoring those orders.
- **Tests:** `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots` and `TestAWitnessUsesNoServerThatHasGoneBackToThePreviousRelease`.

The unit test was seen to fail without the fix, and was run 20 times with the race detector. The test of the upgrade was run once, with the fix.
