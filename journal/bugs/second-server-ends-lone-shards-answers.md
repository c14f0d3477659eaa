# A lone PostgreSQL shard ended its answers again when its second server met the loss

- **Found by:** a model fixing [a slow restore](slow-sql-restore-replays-lost-writes.md). It was shown on the shard's logic, and not on real processes.
- **How it shows:** The database of a store's only shard starts from older files. The first server keeps the answers that survive. The second then ends them,
  so their retries are told `unknown`. Nothing runs twice, and no answer is wrong.
- **Cause:** The second server's last commit is missing too, and by then the database shows no new start. That is just how rows that SQL has put back look.
- **Fix:** A commit names its [generation](../generations.md), and those of earlier ones prove nothing. So a loss ends answers once, at the operator's command.
  A lone shard is no longer an exception: all its answers from before the command are `unknown`, and none from after it.
- **Test:** `TestALoneShardKeepsItsAnswersWhenItsSecondServerMeetsTheLoss`.
