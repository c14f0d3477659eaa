# A second restore of a PostgreSQL shard replays a lost write

- **Found by:** a model trying to break the fixes.
- **How it showed:** After a restore to early files and then to later ones, a retry was told `done` for a write that was lost.
- **Cause:** The second restore moves the shard's time forward, so it does not look like a loss.
- **Fix:** None yet. Raising the shard's time at a restore was rejected, because keys would expire early.
- **Cost:** Open.
- **Test:** `TestASecondRestoreToALaterBackupIsNoticed`, an expected failure.
