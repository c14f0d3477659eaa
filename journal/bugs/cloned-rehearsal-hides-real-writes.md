# A rehearsal from disk snapshots took the real store's place in the backup

- **Found by:** a model testing the fix for rehearsals.
- **How it showed:** Snapshots of all disks ran in a separate network, and shipped to the real target. A later restore had 200 test records, and none of 200 real ones.
- **Cause:** The clone had the real cluster's identity, so it shared that one's turn.
- **Fix:** Each chain is also listed in order. A shard that serves and hears its managers, after a later chain of its own has begun, marks that as a copy's.
- **Cost:** One empty object for each chain.
- **Test:** `TestAShardKeepsTheTargetFromItsOwnSnapshot` and `TestAShardThatIsResumedFromItsFormerDisksHidesNoHistory`.
- **What cannot be told apart:** The real cluster is stopped, and its snapshots are started first. That is a restart of the real cluster, in every byte. The real one then
  counts as the copy when it returns, and its `status` says so.

The first test failed with the rule removed, and each passed 20 times under the race detector on busy cores.

**Expected failure.** `TestAShardKeepsTheTargetFromASnapshotThatShipsFirst` shows that a clone which ships first takes the target. It did so in 20 of 20 runs with the race detector, beside a CPU load.
