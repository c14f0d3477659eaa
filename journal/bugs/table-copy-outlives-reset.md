# `restore table` reported records that a reset had lost

- **Found by:** a model testing recoveries and upgrades.
- **How it showed:** The command was suspended while a shard was lost and reset. It then said that the table had 20,000 records, and it had 19,716.
- **Cause:** It took every fenced write for a deploy, and asked for a new permit.
- **Fix:** The command notes the store's generation before it reads or writes. It checks that after each permit and after its last write. `backup
  store` does so around its snapshots and its seal. Each page of a scan now carries its shard's generation, so a `Scan` or an `export` fails in any
  but the one of its first page.
- **Cost:** Two more looks at the shards for each of those commands. A shard of v0.7.0 does not give its generation to a scan.
- **Test:** `TestATablesCopyFailsInAnotherGeneration` and `TestWorkOfSeveralStepsFailsInAnotherGeneration`.
