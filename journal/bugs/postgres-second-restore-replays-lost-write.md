# A second restore of a PostgreSQL shard replays a lost write

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model trying to break the fixes.
- **How it showed:** After a restore to early files and then to later ones, a retry was told `done` for a write that was lost.
- **Cause:** The shard looked for signs of a loss, and assumed none without one. The signs compared times from different histories.
- **Fix:** The rule is turned round. After each start of the database, the shard notes a loss unless the rows hold the last commit of every one of its
  servers. A commit is named by the database's start and the shard's time, so it cannot be mistaken for one of another history. The witness shard,
  its reports and the state of waiting for it are gone.
- **The same mistake elsewhere:** A replay took a silent shard for one that had lost nothing, although it could already be serving reads from restored
  rows. It is now refused. Servers that were restarted on a copy, and then on the original that had kept running, saw no new start. Each now keeps the
  start of its last commit in a file.
- **Cost:** If a server is down or has restarted when its database restarts, the answers of the last 10 minutes become `unknown`, and the shard serves up
  to 2 s later. Replays are refused while a PostgreSQL shard is down, or an embedded one that the gateway has never reached. The four writes a second
  at the witness are saved.
- **Not taken:** A witness that hears of each batch before it is acknowledged would double a write's latency, stop the shard when the witness stops, and
  miss a restore of both. Marks within each answer would need a new format and every shard for every keyed request. Taking every start for a loss
  would end the answers at a failover, which is when clients retry.
- **Not covered:** A machine that is resumed from a snapshot of its memory shows no new start. See [that bug](postgres-resumed-from-memory.md).
- **Test:** `TestASecondRestoreToALaterBackupIsNoticed`, `TestAFailoverKeepsTheAnswersIfEveryServerRuns`, `TestNoAnswerIsReplayedWhileAPostgresShardIsSilent`
  and `TestAReturnToADatabaseThatKeptRunningIsALoss`.
