# Managers with nearly full disks stalled the backup

- **Found by:** a model reading the code.
- **How it showed:** The managers could not log a shard's new chain, so that would get no base. After a server was replaced, they gave the plan to no server at all.
- **Cause:** Those writes were ordinary ones, which nearly full disks refuse.
- **Fix:** They count as repairs, as do those that end a doubt about the plan. Each replaces a bounded value.
- **Cost:** None.
- **Test:** `TestTheBackupFollowsAShardWhileTheManagersDisksAreFull`, which failed without the fix.
