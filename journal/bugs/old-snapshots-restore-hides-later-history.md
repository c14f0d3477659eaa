# After a start from old snapshots, a restore passed over the later history

- **Found by:** a model trying to break the backup's histories.
- **How it showed:** Every server was started from old snapshots, and `restore store` was run to catch up. It gave the snapshots' state again, with 0 of 200 later records, and a keyed payment ran twice.
- **Cause:** The old shard had forked a history within seconds, and a restore read its managers' own without asking.
- **Fix:** If their history forked from one that the target still has, the restore offers both and asks for `--history`.
- **Cost:** An original whose clone shipped first is asked too, since it cannot be told from this. Two tests of that now require the refusal, and then the same records by name.
- **Leads:** The same tester saw three or four histories listed for two clusters, when the clone began while a real shard was down. [One of them mixed the two](backup-history-mixes-two-clusters.md).
- **Test:** `TestAClusterFromOldSnapshotsIsAskedWhetherItWantsTheLaterHistory`, which was seen to fail.
- **Holes:** Another model found that the managers log no fork if the snapshots are of v0.7.0, or if the old shard stops. The restore then had 0 of 91 later transfers, and their keys ran again.
- **Second fix:** A restore offers every history whose place nothing has taken. Managers on old snapshots see just what an original sees beside its rehearsal, so no narrower rule is safe.
  A fork of only one shard now contests the target too. Every restore from a contested target needs `--history`, and the list marks the managers' own.
  `TestAClusterFromOldSnapshotsIsAskedThoughItKnowsOfNoFork` failed without it, and the tester's four cases pass on real processes.
