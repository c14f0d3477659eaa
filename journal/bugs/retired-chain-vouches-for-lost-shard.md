# A second restore dropped unshipped writes without consent

- **Found by:** a model testing backups, as a lead. It was shown in a test.
- **How it showed:** The backup did not resume after `restore store --replace`, and the store was then lost. The next restore needed no
  `--accept-data-loss`.
- **Cause:** The first restore marks the old chain as complete, and that was taken to say that nothing had been written after it.
- **Fix:** Such a chain vouches for nothing later, unless another chain follows it, its shard answers, or the managers know that the restore never
  ended.
- **Cost:** Managers that are restored in the middle of a restore ask for the flag too.
- **Test:** `TestARestoredShardThatShippedNothingIsNotReplacedUnasked`.
