# A restore went back to the moment at which a shard was removed

- **Found by:** a model that read the code.
- **How it showed:** The servers of a removed shard were stopped before they had shipped their last second. The latest instant of the backup then stayed there, so a restore without `--at` dropped every later write.
- **Cause:** Only the removed shard's own last segment said that it was no longer needed.
- **Fix:** Each other shard notes the removal in the backup.
- **Test:** `TestAContinuousBackupGoesOnPastARemovedShardThatWasStoppedAtOnce` and `TestTheChainOfARemovedShardIsPrunedWithTheNoteOfItsRemoval`.
