# A backup of an empty store replaced the only good one

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** A scheduled backup ran between `shard add` and `restore store`. The file shrank to 33 bytes, and the restore brought nothing
  back.
- **Cause:** Nothing asked whether a backup held anything.
- **Fix:** A backup with no records, or of managers with no version, replaces no larger file. `backup store` prints its count of records.
- **Cost:** The new file is read once more.
- **Test:** `TestAnEmptyBackupReplacesNoOther`.
