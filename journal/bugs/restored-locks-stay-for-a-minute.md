# Locks that a restore brought stayed for a minute

- **Found by:** CI, in which `TestTransactionsThroughFaults` failed once. It was never released.
- **How it showed:** A hold from the backup was still there 60 s after the restore. Whoever met it would have cleared it, but until then a counter's bounds stayed apart.
- **Cause:** A shard that had hunted and found nothing hunted only once a minute, until a batch met a transaction. Rows that a restore loads are no such batch.
  The test failed when a hunt fell between the preparing of a shard and its loading.
- **A wrong guess:** We first let the empty servers idle before the restore, and nothing failed. A server that belongs to no store cannot hunt, and keeps trying.
- **Fix:** The slower pace is deleted, with the flag that chose it. Every shard hunts every 5 s, which costs it two seeks.
- **Test:** `TestRestoredLocksAreClearedWithNoClientsHelp`.
