# A restore stopped the store, and was then refused

- **Found by:** a model testing backups.
- **How it showed:** After the backup had moved to another target, a restore from the former one stopped the shards, waited 30 s, asked for
  `--accept-data-loss`, and left them stopped.
- **Cause:** It believed a shard that said it was adding to a chain of that name. A former target, or a copy of the present one, has the same names.
- **Fix:** Before it stops anything, the restore must see each such chain grow in the target that it reads.
- **Cost:** Up to a second more for each restore, while the store serves.
- **Test:** `TestARestoreFromATargetThatGetsNoMoreStopsNoShard`.
