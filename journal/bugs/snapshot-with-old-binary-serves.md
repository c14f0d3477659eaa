# A shard whose hosts went back to before the upgrade served its old rows

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** Snapshots of whole hosts had the binary of v0.7.0 too. The shard read confirmed records as absent, and `status` showed no problem.
- **Cause:** Only the shard compared its rows with the managers' mark, and that release does not.
- **Fix:** The managers stop an embedded shard that has shown them a mark and now has the older format. A client that knows of a commit uses no server that ignores its testimony.
- **Open:** A client that has never used the upgraded shard, or was built with v0.7.0, knows of no commit. It is served until the managers next look, which they do every second.
  Telling it in its orders would close that for new clients, and was not tried. `TestANewClientUsesNoServerThatHasGoneBackToThePreviousRelease` is expected to fail.
- **Tests:** `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots` and `TestAWitnessUsesNoServerThatHasGoneBackToThePreviousRelease`.

The unit test was seen to fail without the fix, and was run 20 times with the race detector. The test of the upgrade was run once, with the fix.
