# `shard reset` after an interrupted restore served two instants

- **Found by:** a model testing recoveries and upgrades.
- **How it showed:** A restore was killed after it had replaced one shard of two. `shard reset` exited 0, and 101 of 200 transactions were half there.
- **Cause:** A reset opened every held shard and resumed every stopped one, whoever had held or stopped them.
- **Fix:** Once a [logged restore](suspended-restore-wipes-later-one.md) may have emptied a server, `shard reset`, `shard resume` and `recover` are
  refused until it is repeated, or every shard is empty. The shards' own marks refuse them too, in case the managers are older than the restore.
- **Cost:** A restore that has been let replace the shards, and has replaced none yet, can no longer be undone by `shard resume`.
- **Test:** `TestNoShardIsResumedThatARestoreMayYetEmpty` and `TestTheShardsOwnMarksKeepAResetFromServingTwoInstants`.
