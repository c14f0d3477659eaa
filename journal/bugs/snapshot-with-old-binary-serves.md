# A shard whose hosts went back to before the upgrade served its old rows

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** Snapshots of whole hosts had the binary of v0.7.0 too. The shard read confirmed records as absent, and `status` showed no problem.
- **Cause:** Only the shard compared its rows with the managers' mark, and that release does not.
- **Fix:** The managers stop an embedded shard that has shown them a mark and now has the older format. A client that knows of a commit uses no server that ignores its testimony.
- **A new client** knew of no commit, and was served until the managers next looked. They now log which shards have been upgraded, and the orders that bring the map name those.
  `TestANewClientUsesNoServerThatHasGoneBackToThePreviousRelease` shows that.
- **What was left in v0.8.0:** A program that was built with v0.7.0 was still served for that second. Both it and the server ran released code, and they connected directly.
- **Fix in v0.9.0:** Servers and builds of v0.7.0 are [refused by name](../earlier-releases.md), so the pair cannot form. A server of v0.8.0 compares its rows with the managers' mark itself.
  The guards above, which told a server of v0.7.0 from a later one, went with their unit tests.
- **Tests:** `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots`, `TestUpgradeRefusesRetiredMembers` and `TestUpgradeOpensEarlierDisks`.

The unit test of v0.8.0 was seen to fail without its fix, and was run 20 times with the race detector.
