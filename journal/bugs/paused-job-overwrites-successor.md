# A Job's former holder overwrote its successor

- **Found by:** a model checking clients' records against the promises.
- **How it showed:** A machine was paused for 12 s. On waking it sent writes that had already passed the process's own check, over those of the job's
  next run.
- **Cause:** A write carried nothing by which the store could tell that its run had been replaced.
- **Fix:** Each run has a random number, which its writes carry, also through calls to other processes. A record names the job's last run. The next
  one has every shard refuse that number, and replaces the record, before it starts. A shard keeps the refusal as a client's session, so no stored
  format changes.
- **Not taken:** The claim's revision cannot be the fence, since claim and record lie on different shards. Making a job's writes conditional would
  still let a late one through where the successor had only read.
- **Cost:** A job starts only while every shard answers. A request has one more optional field, which is left out for a server of v0.5.0, so the fence
  holds once the store servers are upgraded.
- **A second step:** A shard that was added after a takeover had not heard of it. A client now reads the run's
  [permit](restore-forgets-dismissed-job-run.md) before each write. A shard [keeps a refusal for good](suspended-job-writes-again.md).
- **A new bug:** A model that read the fix saw that a goroutine which a method had detached kept the run's number, and was refused for good after the
  job's next start. A method's context now loses the number once its call is over (`TestWhatAMethodStartsForAJobOutlivesTheRun`).
- **Test:** `TestTheStoreRefusesAJobsFormerHolder` and `TestEveryShardRefusesADismissedHolder`.
