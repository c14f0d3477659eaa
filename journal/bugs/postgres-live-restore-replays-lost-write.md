# postgres-live-restore-replays-lost-write

**Superseded** by [generations](../generations.md), which replaced this fix.

**Found by** a model testing the clients and connectors. Rows were put back with `DELETE` and `COPY` under load, and a lone shard replayed `done` for lost writes.

**Cause.** A lone shard kept its answers, on the ground that its rows go back together. Batches that run during such a restore leave newer rows among the old.

**Fix.** It keeps them only after a restart from older files. Otherwise they become `unknown`.

**Cost.** More unknown outcomes after such a restore.

**Test.** `TestALoneShardKeepsItsAnswersOnlyIfItsRowsWentBackTogether`.
