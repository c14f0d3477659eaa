# A standby that had diverged confirmed writes

- **Found by:** a model testing clients and connectors.
- **How it showed:** The primary went back to older files while its standby ran on. After `shard resume`, 20 writes were confirmed, and a failover lost all of them.
- **Cause:** Any position at or above a commit's passed for proof, and the standby's was in the log that the primary had lost.
- **Fix:** A standby that is ahead of its primary does not count, and `status` says to rebuild it. That sign ends when the primary passes it. So on each connection only what
  a standby has replayed counts, until it has replayed something that it was sent there.
- **Cost:** The first commits after a standby or a server has connected wait for replay. A synchronous standby whose replay is paused or delayed holds the shard up for that long.
- **Its advice:** A model later promoted such a standby after the primary had passed it, and PostgreSQL panicked at the mixed log. That was repeated on real processes. Stopping the primary first is no sure cure, since a standby that
  reconnects is sent its last file of log from the start. `status` now says to dump the running standby instead, which brought back 200 of 200 lost records on real processes.
- **A match at the boundary:** If a new record begins where the standby's log ends, after one of the same length, PostgreSQL replays on. On real servers such a standby then showed as
  synchronous and up to date, with a lost row in place of a new one. With a second, sound standby the shard used to write towards that point. It now writes nothing while any standby that could become
  synchronous is ahead, as `TestNothingIsWrittenWhileASecondStandbyIsAhead` shows.
- **A standby that is away** until the primary has passed it reports the same positions as one that was built again. So older files now
  [go on only in a new cluster](../postgres-standbys.md#older-files-go-on-only-in-a-new-cluster), which no such standby can follow. `TestOlderFilesGoOnOnlyInANewPostgresCluster` was seen to fail without that rule.
- **Test:** `TestAStandbyCountsOnlyOnceItHasReplayedWhatItWasSent`.
