# A slow restore with SQL that left newer rows replayed answers for lost writes

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model testing the store. It was a regression of 8c44c80.
- **How it showed:** only the rows that differ from a copy were put back, newer rows stayed, and the table was locked for over 2 s. Retries of the
  requests since the copy were told `done`, although their writes were gone.
- **Cause:** a loss trims the answers that are dated before it, so the time must first pass the lost batches. It did so only in a batch that was
  sure to be the first, lest [new keys expire](late-postgres-server-expires-new-keys.md), and a server that had called the roll was never sure.
- **Fix:** at any loss the time may advance as far as the database's clock has gone since the last batch in the rows. That much has truly passed,
  so it ages no key wrongly, whoever meets the loss. A batch that is sure to be the first also passes every commit that it knows of, which covers a
  clock that was set back. It is now sure too when the rows lack the last commit of every server.
- **The same mistake elsewhere:** the first server moved the time only to its own commit, which left the answers that another had stored later.
  And rows from before a restart of the database were taken for older files, even though a server had committed under the present start.
  If the database restarts after such a restore, a lone shard takes it for older files and keeps its answers. So the row of losses now lists the
  times that were skipped, and the answers that date from them are trimmed. An earlier build rejects a row with that list, and v0.5.0 reads none.
- **Not taken:** trimming what is dated after the restored head, without moving the time. New records soon have the same dates as the lost ones.
  Revisions do not part them either, since they skip at random and come with moved records.
- **Cost:** if the database's clock was set forward between the copy and a restore with no restart, the restored keys age by that step too.
- **Tests:** `TestASlowRestoreThatLeavesNewerRowsEndsTheirAnswers`, `TestALossThatIsMetAgainLeavesTheNewKeys`,
  `TestARestartAfterARestoreThatLeavesNewerRowsEndsOnlyTheirAnswers`, and on PostgreSQL `TestOnlyAPostgresShardThatMayHaveGoneBackEndsAnswers`.
