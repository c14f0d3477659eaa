# Open: a lone PostgreSQL shard ends the answers that survive a restore

- **Found by:** a model fixing [a slow restore](slow-sql-restore-replays-lost-writes.md). It was shown on the shard's logic, and not on real processes.
- **How it shows:** The database of a store's only shard starts from older files. The first server keeps the answers that survive. The second then ends them,
  so their retries are told `unknown`. Nothing runs twice, and no answer is wrong.
- **Cause:** The second server's last commit is missing too, and by then the database shows no new start. That is just how rows that SQL has put back look.
- **Why it is open:** No fix was built. A server could pass over a lost commit whose time an earlier loss has skipped. But that is one more exception in the
  check that guards against false answers, and the last one there [replayed lost writes](slow-sql-restore-replays-lost-writes.md).
- **Test:** `TestALoneShardKeepsItsAnswersWhenItsSecondServerMeetsTheLoss` is expected to fail.
