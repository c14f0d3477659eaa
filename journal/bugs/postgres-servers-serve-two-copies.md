# A PostgreSQL shard served from two databases

- **Found by:** a model testing what the manual admits.
- **How it showed:** One of two servers was pointed at a copy. `status` said that the shard had stopped, while the other server confirmed writes in the original. 106 of 482 were
  lost, 5 of them confirmed after `shard resume`.
- **Cause:** A stop is a row, so it held in one database only. `status` and the command took the first server that answered for the whole shard. A copy of an idle shard lacked
  no commit, so both databases even served.
- **Fix:** Each server names its database when it is inspected. Before it uses one, it asks the others, and serves nothing while one of them could serve from another. The managers ask
  every server too. They show a divided shard as that, and begin no generation while the servers differ, or while a server of a stopped shard is silent. Clients prefer a
  server whose database has not stopped, so one wrong connection string no longer takes the shard away.
- **Cost:** A server that is down must be started or replaced before `shard resume`. While one is silent, each look at the shard takes 200 ms longer.
- **Servers that are cut apart:** These still served two databases until the managers' [reminders](old-disks-lose-writes-unnoticed.md) told one of the other's commits, and for good if
  the managers reached only one. A server now needs a lease on its database, which it checks before a read and again before it confirms a commit. A roll call that every server answers gives one.
  So does the leading manager, for one database at a time. A server asks it only once the leases have ended that its own earlier answers gave to others.
- **A hole beside that:** A roll call asked again and again for a silent server's last commit, but only once for its database. A server now counts as heard only once it has given both.
- **Its cost:** While a server is silent, a start of the database or a new leader of the managers pauses the shard for about 4 s, where a start took 2 s. A server that reaches neither the managers nor all its peers stops
  serving. The leading manager makes one quorum round and one more call for each reminder of a PostgreSQL server.
- **A server that nobody reaches:** A copy took over from it once its lease had ended, without the writes that only that server had confirmed. But each of those has a client. Unless a roll call
  is answered by servers that have all run on, a new database now [waits for every machine](old-disks-lose-writes-unnoticed.md), or for `shard vouch`. The machines are asked
  only once the server has its lease, when the other can confirm no more. The test is `TestACopyDoesNotTakeOverFromAServerThatNobodyReaches`.
- **An asynchronous standby:** A promoted standby did not wait, unless the servers have `--postgres-no-failover`. The first draft made it wait, and then the loss of a zone that held
  the primary, a server and some machines would have needed an operator. The manual allows only the synchronous standby to be promoted. If another is, the survivors hold the same bytes as
  after a right failover from an idle primary, and PostgreSQL does not tell a standby whether it is synchronous.
  The rows now [record the synchronous standbys](../postgres-standbys.md), and only those take over by themselves. `TestAStandbyThatWasNotRecordedDoesNotTakeOver`,
  `TestAStandbyThatWasDroppedLacksACommitThatTheManagersHaveLogged` and `TestOnlyARecordedStandbyTakesOverWithoutTheOperator` were seen to fail without that.
- **Tests:** `TestAServerDoesNotServeACopyWhileAnotherUsesTheOriginal`, `TestACopyIsNotResumedWhileAServerIsSilent`, `TestServersThatAreCutApartDoNotServeTwoDatabases`,
  `TestAServerThatOnlyClientsReachStopsBeforeACopyServes` and `TestAGrantorLetsEveryLeaseEndBeforeItGrantsAnotherDatabase`.

The tests of the last fix that start servers were seen to fail without it, where they show a loss, and were run 20 times with the race detector on a busy host.
In a later series, at a load of 250, PostgreSQL itself often took over a minute to start, which fails any test that copies or restarts it.
