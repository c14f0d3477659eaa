# Restored managers let a dropped standby serve

- **Found by:** a tester, which is a model. A synchronous standby was dropped, 50 writes were confirmed through another, and then the primary and the managers' disks were lost. After a promotion of the dropped
  standby and `restore managers`, the shard served by itself without those writes.
- **Cause:** A promoted standby whose rows name it as synchronous needed no verdict. Its rows still name it after it has been dropped, and only the fence in the managers' log shows that. Restored managers have lost the fence.
- **Fix:** A reminder says whether the managers' mark is recent, and only then does a promotion skip their verdict. Otherwise the shard waits for `shard vouch`, as it does after a restart.
  The field says "recent" and not "stale", so that its absence is safe: under managers of v0.9.0, a failover waits for a verdict, which takes up to a lease.
- **Tests:** `TestRestoredManagersVouchForNoPromotion` and `TestAReminderIsRecentOnlyIfTheManagersHaveNotGoneBack`.
