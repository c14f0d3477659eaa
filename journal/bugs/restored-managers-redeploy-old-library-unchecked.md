# Restored managers deployed a build of v0.5.0 that `deploy` refuses

- **Found by:** a model testing recovery on a real cluster.
- **How it showed:** The managers were restored from a backup that was taken while a build of v0.5.0 served, eleven builds earlier. They deployed that build again
  with no problem shown, and its `Settle` returned false for a key that was `unknown`.
- **Cause:** Only the managers' log said that the store holds later formats, and the backup was from before it did. A rollback or a deploy went unchecked for the same reason.
- **Fix:** After a restore or recovery, the managers read the store's keys before they cut to a build of v0.5.0 that links `Settle`. They drop it if that `Settle` would
  misread one, unless the operator passed `--allow-breaking`. One reading that finds none ends the checks. The current format now marks an answer that `Settle` gave,
  since a repeated `Settle` must return true for it.
- **Not taken:** Assuming later formats after every restore would stop a cluster that never left v0.5.0 from serving by itself. A mark in the shards' seals would
  be lost when the store is restored too. The format alone is no sign, since some final answers are stored in the later one while a build of v0.5.0 serves.
- **Cost:** Such a build waits for one lease from the leader's start, and for a reading of every key, which needs every shard. If that outlasts the rollout's patience,
  the build is dropped. Other builds do not wait for the store.
- **What is left:** The check does not cover a store backup that is loaded after it, or a record of over 512 KiB in two forms, which such a build cannot read.
- **Tests:** `TestRestoredManagersStillRefuseAnEarlierLibraryThatCannotSettle`, `TestRestoredManagersRefuseARollbackThatCannotSettle`,
  `TestRestoredManagersServeAnEarlierLibraryOverItsOwnKeys` and `TestOnlyKeysThatV05WouldMisreadAreFound`.
