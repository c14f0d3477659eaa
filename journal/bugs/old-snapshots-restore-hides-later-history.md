# After a start from old snapshots, a restore passed over the later history

- **Found by:** a model trying to break the backup's histories.
- **How it showed:** Every server was started from old snapshots, and `restore store` was run to catch up. It gave the snapshots' state again, with 0 of 200 later records, and a keyed payment ran twice.
- **Cause:** The old shard had forked a history within seconds, and a restore read its managers' own without asking.
- **Fix:** If their history forked from one that the target still has, the restore offers both and asks for `--history`.
- **Cost:** An original whose clone shipped first is asked too, since it cannot be told from this. Two tests of that now require the refusal, and then the same records by name.
- **Leads:** The same tester saw three or four histories listed for two clusters, when the clone began while a real shard was down. By reading, one of them mixes the two. No restore has shown that.
- **Test:** `TestAClusterFromOldSnapshotsIsAskedWhetherItWantsTheLaterHistory`, which was seen to fail.
