# A standby that had diverged confirmed writes

- **Found by:** a model testing clients and connectors.
- **How it showed:** The primary went back to older files while its standby ran on. After `shard resume`, 20 writes were confirmed, and a failover lost all of them.
- **Cause:** Any position at or above a commit's passed for proof, and the standby's was in the log that the primary had lost.
- **Fix:** A standby that is ahead of its primary does not count, and `status` says to rebuild it. That sign ends when the primary passes it. So on each connection only what
  a standby has replayed counts, until it has replayed something that it was sent there.
- **Cost:** The first commits after a standby or a server has connected wait for replay. A synchronous standby whose replay is paused or delayed holds the shard up for that long.
- **Its advice:** A model later promoted such a standby after the primary had passed it, and PostgreSQL panicked at the mixed log. `status` now says to stop the primary first.
- **Test:** `TestAStandbyCountsOnlyOnceItHasReplayedWhatItWasSent`.
