# `replace` never returned on a full shard

- **Found by:** a model testing replication and healing.
- **How it showed:** All three disks were nearly full. The first spare caught up and even led, but the command waited on.
- **Cause:** It waited for the spare to be healthy, which needs a group that commits, which needs a second replacement.
- **Fix:** It returns once the spare has caught up and has no fault of its own. It fails at once for a spare that lacks room.
- **The same elsewhere:** Managers with full disks refused the command, since they could not log it for the audit. They now take that entry from their reserve.
- **Cost:** None.
- **Tests:** `TestAGroupWhoseDisksAreAllFullMovesToLargerOnes` and `TestOnlyAReplacementIsAuditedOnFullDisks`.
