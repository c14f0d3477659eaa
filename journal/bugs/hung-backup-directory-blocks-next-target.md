# A backup directory that hung kept the backup from moving to another target

- **Found by:** a model that read the code.
- **How it showed:** With one call to the old directory blocked, as on a network mount whose server is down, a new plan never took effect.
- **Cause:** A server waited for its shipper to end, and no context cancels a call to a file system.
- **Fix:** The server watches the plan and its lead by itself, and leaves a shipper behind after 5 s.
- **Test:** `TestAContinuousBackupLeavesADirectoryThatHangs`.
