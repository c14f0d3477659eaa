# restored-managers-end-backup

**Found by** a model testing backups.

**Symptom.** Managers were restored from before `backup start`. They stopped the backup and said nothing, and 0 of 200 later records came back.

**Cause.** A log with no plan was taken for `backup stop`.

**Fix.** A stop is an order with a date, and managers with no order send none. If a shard knows a later order than theirs, `status` shows that backup with a problem, and asks for `backup start`.

**Cost.** The target's keys are on no store's disk, so a server that restarts before that command ships nothing.

**Test.** `TestManagersFromBeforeABackupDoNotEndIt`, `TestManagersFromBeforeAStopDoNotResumeTheBackup`.
