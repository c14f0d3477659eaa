# A restore forgot that its history had forked

- **Found by:** a model reading the code.
- **How it showed:** Managers from before a fork restored the forked history. The restored store's past then had the clone's instants, and it was free to prune the other history.
- **Cause:** `BackupHistory.Restored` kept the managers' own entry for a chain that both listed, and that had no fork.
- **Fix:** The forks of the history that is restored hold.
- **Cost:** The target stays contested after such a restore.
- **Test:** `TestARestoreOfAForkedHistoryKeepsTheFork`, which failed without the fix.
