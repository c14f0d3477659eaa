# A restore of PostgreSQL during `shard add` lost records that the backup held

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model testing the operator's tools. v0.5.0 has it too.
- **How it showed:** The database of both shards was started from a base backup during a move. About 1,000 of 20,000 records vanished, `shard add` exited 0, and
  `status` showed no problem.
- **Cause:** The giver kept its place within a step in memory, and went on after the restore. The new shard took the grant although it had lost the step's first
  pages. It then ignored those records when they came again, and the giver discarded them.
- **Fix:** A shard's *era* is its lineage and its last loss. A grant names the new shard's era from before the first page, and is refused in any other. The giver
  reads and discards only in the era in which it released the slots. Otherwise the step begins again.
- **Cost:** One more call for each step, before its keys are frozen. On PostgreSQL each page also reads the database's clock. Servers of v0.5.0 neither send nor check an era.
- **Not taken:** A count of the pages, kept by the new shard, would also show a loss that no server notices. It needs a stored row for each giver, and two servers of
  one giver would reset each other's count.
- **Test:** `TestAShardThatHasLostAStepsPagesRefusesItsGrant` failed before the fix. The script passes with a backup from before the move, and with one from during it.
