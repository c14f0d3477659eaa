# A shard that was added later took a former run's writes

- **Found by:** a model testing the fence for jobs.
- **How it showed:** After a takeover and a `shard add`, the former run's writes were applied to the keys that had moved.
- **Cause:** A dismissal is kept by the shards that exist at the time, and does not move with their slots.
- **Fix:** Before a run's first write to any other shard, the client asks the first shard, which has heard of every dismissal.
- **Cost:** One more round trip for each run, process and shard. That first write needs the first shard.
- **Test:** `TestEveryShardRefusesADismissedHolder`.
