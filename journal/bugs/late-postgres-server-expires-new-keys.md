# A PostgreSQL server that returned late after a restore expired the new keys

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** A database was restored from a backup that was older than `--keep-keys`. A second server returned later, and 20 of 20 retries of new requests ran again.
- **Cause:** Every server that noticed a loss moved the shard's time up to its own last commit, which aged all that had been written since the restore.
- **Fix:** The time moves only if the rows may be mixed, and only in the first batch to meet the loss: the one that sees a new lineage, or one of a server that
  was never away and finds no loss noted since its last commit. That was [too narrow](slow-sql-restore-replays-lost-writes.md), so other batches
  now move it as far as the database's clock has gone.
- **The same mistake elsewhere:** After `TRUNCATE` and `restore store` with the servers running, the second server took the new shard for the old one gone back.
  A server that sees the shard empty now forgets its last commit, as a restarted one already did. A dump of v0.5.0 that is then loaded is still a loss.
- **Cost:** None. A late server still notes the loss again, so the answers that were stored meanwhile become `unknown`.
- **Test:** `TestAServerThatReturnsLateAfterALossAgesNoRecord`, `TestARestoreNeedsNoRestartOfTheServersOfAnEmptiedDatabase` and
  `TestADumpOfAnEarlierReleaseIsALossAfterTheShardWasSeenEmpty`.
