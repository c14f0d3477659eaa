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
- **What is left:** Two servers that cannot reach each other learn of each other's commits only through the managers' [reminders](old-disks-lose-writes-unnoticed.md), which take up to half a second.
- **Tests:** `TestAServerDoesNotServeACopyWhileAnotherUsesTheOriginal` and `TestACopyIsNotResumedWhileAServerIsSilent`.

`TestServersThatAreCutApartDoNotServeTwoDatabases` shows what stays open, as an expected failure.
