# A shard that returned with old disks served as if nothing were lost

- **Found by:** a model testing what the manual admits.
- **How it showed:** All three servers returned with snapshots from 15 s before. 20 of 20 confirmed records read as absent, and `status` showed nothing.
- **Cause:** The leading manager remembered how far a shard had come only on PostgreSQL. Even there it kept that in memory, and checked it a second after the shard had begun to serve.
- **Fix:** The managers log each shard's last known commit, and remind every server of it four times a second. An embedded shard notes where its rows stood at each change of
  leader, so it can tell whether they descend from that commit. A server serves nothing between its start and its first reminder, and stops the shard if the rows lack the commit.
  A former group that starts from snapshots is in no map, so it is never reminded and never serves.
- **The same on PostgreSQL:** A database that went back was served if the only witness stayed silent for 2 s. A server whose roll call is not fully answered now waits for a later reminder.
- **Cost:** A shard whose servers have all restarted waits for the managers to have a leader. Each change of a shard's leader commits one row of up to 5 KiB, and the managers log
  one entry a second while any shard commits. The rows and the managers' state need format 4.
- **The last second:** The managers hear of a commit only after its client, so disks that lacked only the latest commits still served. Each answer and receipt now names
  its commit, and a client shows the latest when it asks a server to serve. It looks for the shard as soon as its connection ends. A host that loses power closes
  no connection, so a quiet client also calls twice a second until the managers have logged that commit. A server waits 2 s after its start for these witnesses.
- **Its cost:** About 25 bytes in each answer and each message of receipts, one or two small calls after a client's last operation on a shard, and 2 s after a whole shard or a PostgreSQL server has started.
- **What cannot be noticed:** Take a shard whose disks are copied at 0 ms, just after the managers have asked, and whose servers and clients all die at 100 ms. In one history it commits nothing
  in between, and returns with its own disks. In the other it confirms a write, and returns with the copies. Every survivor holds the same bytes in both, and the first is an
  ordinary power cut, after which the shard must serve.
  A node kills a process that has not answered for a minute, so such a process counts among the dead.
- **A witness that was paused or cut off:** The shard served after those 2 s, until the witness returned. It cannot name its clients, but the managers can, since they log every holder of a lease.
  A server now raises a doubt after its start, a ballot or a start of its database. The leading manager asks each node whose lease outlasted its last look at the shard, and the node
  asks its processes. The log keeps a silent holder until every shard has been seen after its lease.
- **Its cost:** A shard that restarts as a whole waits for a machine that fell silent with it, for any time, or for `placewell shard vouch`. With every machine up, it waits about 0.3 s more.
  Each node and process keeps one more call open.
- **Weighed, and not built:** The instant in an answer cannot stand for its commit, since it may be that of a batch which rightly never committed.
  Logging each commit with the managers before it is confirmed would put them on every write's path.
- **A wrong turn:** The first draft stored why a shard had stopped in a new flag, which a server of v0.7.0 beside it could not have read.
- **Another:** The 2 s were first counted on the clock of leases, which runs on through a suspend, when no client can be heard. The store's simulation does not fake
  that clock, so seven of its runs found a shard that still waited after 10 simulated seconds. They are now counted by package `time`.
- **Tests:** `TestAShardWithOldDisksNeverServes`, `TestEveryLaterLeaderKnowsWhatAShardHasLost`, `TestALeaderThatTheManagersCannotReachIsRemindedByAFollower` and
  `TestTheManagersSpeakForAServerThatIsSilentWhenItsDatabaseGoesBack`. `TestAServerThatLooksReplacedKeepsTheOnlyCopy` relied on the old disks serving, and now accepts the loss first.
  The last second has `TestDisksThatLackOnlyTheCommitsSinceTheLastReminderDoNotServe` and the tests in `internal/store/testimony_test.go`.

The tests of the last fix that start servers were seen to fail without it, where they show a loss, and were run 20 times with the race detector on a busy host.
Those runs showed three faults in the tests: a fake connection that ignored deadlines, a client that never learned of a new leader, and a write that was rightly in doubt across a generation.

**Since then,** the wait for a silent machine [lasts one lease at most](../silent-machines.md), and what cannot be noticed is an assumption. That entry names the tests that took the place of those for the longer wait.
`TestOldDisksDoNotServeWhileTheirOnlyWitnessIsCutOff` and `TestAServerThatRanOnDoubtsAMajorityThatRestarted` remain.
