# A shard with disks from before the upgrade served them until a manager reached it

- **Found by:** a model testing [the fix for old disks](old-disks-lose-writes-unnoticed.md).
- **How it showed:** A shard returned with snapshots of v0.7.0, 2 s ahead of the managers. 327 reads missed a confirmed record, and 326 writes were confirmed before it stopped.
- **Cause:** Whether a server must wait for a reminder was itself kept in the rows that had gone back.
- **Fix:** A server that has managers starts out waiting, whatever its rows say. It stops waiting at a reminder, when it finds that it holds no shard, or when a manager of v0.7.0 connects.
  While one of those runs, the managers log no shard's progress. Rows that expect reminders need one in any case.
- **Cost:** A shard whose servers all restart during an upgrade waits for a leading manager, as it does after the upgrade.
- **Test:** `TestADiskFromBeforeTheFirstReminderNeverServes`.
