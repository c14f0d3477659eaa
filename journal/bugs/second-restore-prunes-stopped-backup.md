# Managers that were restored twice pruned a stopped backup

- **Found by:** a model reading [an earlier fix](second-restore-confirms-stale-retention.md).
- **How it showed:** The backup was stopped after the managers' backup. The managers and the store were lost, and the managers were restored twice. The stopped backup's last instant was deleted.
- **Cause:** The shard had the old plan from the first restored managers, and confirmed it to the second.
- **Fix:** Only a leader that has had the plan from managers with no doubt of it confirms it. It keeps that in memory, so old disks confirm nothing either.
- **Rejected on paper:** To note the stop in the target, since a backup is often stopped because its target takes nothing.
- **Cost:** If the store's leaders have all restarted since the managers were lost, or run v0.7.0, nothing is pruned until `backup start`. `status` asks for that.
- **Test:** `TestManagersThatAreRestoredTwiceDoNotPruneAStoppedBackup`, which failed without the fix.
