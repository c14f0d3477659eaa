# A shard that was added after a backup never heard of the loss

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model testing restores, on real processes.
- **How it showed:** two shards shared a PostgreSQL instance, which was started from a backup of before the third shard was added. The third
  kept its answers, and replayed 80 of 300 retries as `done` for writes that were gone.
- **Cause:** each restored shard told the shards that it knew of and that those knew of, and then took its loss as told. The managers' map
  renewed the report only for a shard that had been alone.
- **Fix:** a shard whose confirming map has more shards than it has told reports the loss again (`Batch.confirm`), and a report to fewer
  than those does not count (`Batch.LossTold`). Until the map comes, the shard does not vouch to a client that knows of more shards (`checkLoss`).
- **What the first version missed:** a shard with a move to repeat refuses the larger map, and repeats no move until its loss is told. It would have
  waited for ever for the new shard's addresses. So the server gives the refused map to the client that makes its reports (`learnWhomToTell`).
- **Cost:** after such a restore, replays wait for the managers' map, and the restored shards serve nothing until the later shard answers.
- **Test:** `TestAShardThatAllOthersHaveForgottenHearsOfTheirLosses`, which uses `recover` from old disks.
