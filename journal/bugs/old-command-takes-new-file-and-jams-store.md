# An old command takes a new file, and jams the store

- **Found by:** a tester, which is a model. It gave a file that v0.9.0 had taken under load to v0.8.0, which said that the store was restored. The shards could not parse the rows of staged commits, and their keys stayed locked for good.
- **Cause:** The file had a format number of its own, which someone had to remember to raise with that of the rows.
- **Fix:** The file's number is now the highest row format that its shards report, and a release refuses one above its own. The command of an earlier release would write its own number over any rows,
  so a shard whose format that release cannot read refuses it a snapshot.
- **Cost:** A scheduled `backup store` must use the new command once the shards are upgraded. It fails, and says so, until then.
- **What is left:** A file that v0.9.0 took still says 3, and v0.8.0 still takes it. Both are released.
- **Tests:** `TestAFileOfALaterFormatIsRefused`, `TestAStagedCommitInARestoredFileKeepsItsAnswer`, and `TestUpgradeGivesTheEarlierReleaseNoFileThatItWouldMisread`, which runs the real command of v0.9.0.
