# restored-records-expire-again

**Found by** a model testing expiry on real processes. After a mistaken `--expire`, it restored an earlier backup, and the expiry stayed in force.

**Cause.** A restore took the longer expiry only where the backup had a history of the table. One that has no seal, or was taken before the table's history was copied, has none.

**Fix.** Such a table counts as kept for ever, unless the seal shows that the backup has no records of it.

**Cost.** The operator passes `--expire` again.

**Test.** `TestRestoredRecordsAreKeptAsLongAsTheirBackupKeptThem` and `TestARestoreUndoesAMistakenExpiry`.
