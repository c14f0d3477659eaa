# A backup that ended with a stop was taken to be whole

- **Found by:** a model reading the restore's checks. It was never released.
- **How it showed:** A shard stopped, shipped that, was resumed while its target was down, and was then lost. The restore asked for no `--accept-data-loss`, though
  a retry of any request since would run again.
- **Cause:** A stop was taken for the end of a chain. Nothing that a shard ships can prove that it wrote nothing later.
- **Fix:** A stop counts only if the shard itself still answers on that chain, or a restore marked the chain as retired before it emptied the shard.
- **Wrong guess:** Asking for the flag whenever the shard is gone would have made the repeat of an interrupted restore report a loss that never was.
- **Test:** `TestABackupThatEndsWithAStopDoesNotVouchForALostShard`.
