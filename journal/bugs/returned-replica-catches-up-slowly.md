# A replica that returns to a full shard catches up slowly

- **Found by:** a model, in [a run on 600 machines](../valid-full-size-run.md).
- **How it shows:** A zone was cut off for a minute, while each shard had 20 million records and took 12,500 requests a second. Its 20 replicas took 6 to 71 s to catch up, and half took over 25 s. The last was still behind 30 s after the traffic had ended, which failed the trial.
  Sixteen said "its disk has stalled" for about 4 s in every 6, though the one whose host was read had no wait for its disk, and about one busy core. A shard has no replica to spare meanwhile.
- **Cause:** Not known. By reading, the message also covers a wait to apply the log, and that waits whenever the database has not stored the generation before. A single compaction may be the limit.
- **Fix:** None yet. The next step is to cut off a follower of `bench/bigstore` for a minute, and profile it.
- **Test:** None, since it has shown only with a full store.
