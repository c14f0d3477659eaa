# Restored managers let old disks serve without hearing a paused machine

- **Found by:** a model testing [the wait for silent machines](old-disks-lose-writes-unnoticed.md). It was never released.
- **How it showed:** The shard returned from snapshots and the managers from a backup, while a machine was paused. A confirmed record read as absent, and the shard served on after the machine woke.
- **Cause:** Restored managers counted only machines that had spoken to them, since those of a backup may be long gone.
- **A first fix:** They waited for each machine that their log listed. But the log cannot name a machine that joined later.
- **Fix:** Restored managers [take their marks as stale](../silent-machines.md#restored-managers). A shard that has restarted too waits for `shard vouch` or `shard resume`, whichever machines answer.
- **Cost:** One command, from an operator who is already restoring or recovering the managers.
- **Tests:** `TestRestoredManagersNeedTheOperatorsWordForAShardThatRestarted`, `TestRestoredManagersNeedTheOperatorsWordForAShardThatTheirBackupLacks` and
  `TestOnlyAResumeTakesThePlaceOfTheOperatorsWord`, which were seen to fail without the fix.
