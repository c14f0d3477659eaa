# A shard that was added later took a former run's writes

- **Found by:** a model testing the fence for jobs.
- **How it showed:** After a takeover and a `shard add`, the former run's writes were applied to the keys that had moved.
- **Cause:** A dismissal is kept by the shards that exist at the time, and does not move with their slots.
- **Fix:** Each write of a run now needs [its permit](restore-forgets-dismissed-job-run.md), which moves like any record. The first fix asked the first shard once.
- **Cost:** That of the permit.
- **Test:** `TestEveryShardRefusesADismissedHolder`.
