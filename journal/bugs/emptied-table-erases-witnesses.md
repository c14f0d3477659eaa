# An emptied table hid the restore that followed it

- **Found by:** a model testing clients and connectors.
- **How it showed:** `placewell_rows` was truncated by mistake, and the database started from a base backup. The shard served the old rows, and a `done` request ran again.
- **Cause:** The servers and the leading manager all forgot their last commit when they saw the shard empty.
- **Fix:** The managers [keep theirs](old-disks-lose-writes-unnoticed.md) for as long as the shard is in the map. Only a generation makes it void.
- **Cost:** None of its own.
- **Tests:** `TestEveryLaterLeaderKnowsWhatAShardHasLost` and `TestAnEmptiedTableDoesNotHideTheRestoreThatFollows`.
