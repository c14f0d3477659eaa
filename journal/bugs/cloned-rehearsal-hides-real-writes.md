# A rehearsal from disk snapshots took the real store's place in the backup

- **Found by:** a model testing the fix for rehearsals.
- **How it showed:** Snapshots of all disks ran in a separate network, and shipped to the real target. A later restore had 200 test records, and none of 200 real ones.
- **Cause:** The clone had the real cluster's identity, so it shared that one's turn.
- **What failed:** Chains were listed in order, and a shard that served on marked any later one as a copy's. A clone that shipped first then silenced the original.
- **Fix:** The target keeps [a history for each cluster](clone-from-before-restore-keeps-shipping.md), which has the cost.
- **Test:** `TestASnapshotThatShipsFirstIsNoPartOfTheOriginalsHistory`, `TestNoHistoryMixesTheShardsOfTwoClones` and `TestAShardKeepsItsBackupBesideASnapshotThatShipsFirst`.
