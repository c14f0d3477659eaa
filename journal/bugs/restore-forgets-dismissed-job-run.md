# A restored store took the writes of a Job's former run

- **Found by:** a model testing recovery.
- **How it showed:** A worker of a failed run was refused. After `restore store` it overwrote all 20 of its successor's records.
- **Cause:** The fence was a list of refused runs, which is no part of a backup. A run that began after the backup could not be on such a list at all.
- **Fix:** A run needs a permit, which is an ordinary record, and a client reads it before each of the run's writes. The next run deletes it. The run's
  number is chosen so that the permit lies in the job's own slot, and so the claim, the permit and the record of the last run go back in time together.
  The shards' refusal stays, for writes that are already on their way. The question to the first shard and its cache are gone.
- **Cost:** One more read for each write of a job, which also needs the job's own shard. Choosing the number takes about a millisecond at each start.
- **Not taken:** A cached permit would have to be dropped at every kind of loss, and a client does not hear of them all.
- **Since covered:** The run that the backup names could write for about 12 s more. A restore now begins a generation, which refuses its whole version.
- **Test:** `TestAJobsFormerRunsStayRefusedAfterARestoreAndAnAddedShard`.
