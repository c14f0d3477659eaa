# A Job's former run could write again after a day

- **Found by:** a model reading the fence for jobs.
- **How it showed:** It was not run on a cluster. A write of a run that had been suspended for over 24 hours was applied over its successor's.
- **Cause:** A shard kept a dismissal as a client's session, and sessions expire.
- **Fix:** A dismissal's session has no expiry. The row's format is the same.
- **Cost:** Each start of a job leaves a row of under 30 bytes in each shard, for good. A job that starts every 10 s adds under 100 MB a year.
- **Not taken:** One row for each job would need the job's name in every write, and numbers that rise through restores.
- **Test:** `TestADismissalOutlastsEverySession`.
