# store-unit-cannot-write-backup

**Found by** a model testing credentials and roles.

**Symptom.** Under the shipped unit, the manual's `backup start /mnt/backups/store` failed with "read-only file system". A bind mount stood in for systemd.

**Cause.** The unit has `ProtectSystem=strict`, and listed no path as writable.

**Fix.** It lists `/mnt/backups`, and the manual says how to add another. That has not been run under systemd.

**Cost.** None.

**Test.** `TestTheStoresUnitMayWriteTheManualsBackupDirectory`.
