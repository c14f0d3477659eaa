# A new server refused managers that it knew by another name

- **Found by:** a model testing the fixes to restores and identity.
- **How it showed:** A store server's credential file listed the managers by host name, and they called themselves by IP address. It took them for
  another cluster.
- **Cause:** The [fix for rehearsals](rehearsal-takes-over-real-nodes.md) let a new server join only managers whose addresses it had, compared as
  text.
- **Fix:** A server that has no cluster joins the one whose leader answers its hello. It says hello before it refuses a caller.
- **Cost:** None. It was never released.
- **Test:** `TestAServerMayKnowItsManagersByAnotherName`.
- **Notes:** The same reading found three more faults, which are fixed too. A file that lists both old and new managers did not count as corrected. A
  restore was not refused beside a cluster that had itself been restored since the backup
  (`TestABackupFromBeforeARestoreDoesNotTakeTheRunningClustersPlace`). And a restore marked chains as complete a moment before their shards could no
  longer be resumed, which has no test.
