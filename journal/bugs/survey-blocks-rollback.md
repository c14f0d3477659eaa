# The survey after one table's sweep held up the rollback of another

- **Found by:** a model reading the managers' code.
- **How it showed:** It was not run on a cluster. While the leader read a swept table again, every build that depends on the catalog waited, and so
  did an automatic rollback of a schema change.
- **Cause:** A dispute about any table counted as a doubt about all.
- **Fix:** A build waits only for the tables of which it reads less than the serving build does.
- **Cost:** None.
- **Test:** `TestOnlyADisputeAboutItsOwnChangesHoldsUpABuild`.
- **A second step:** After `shard add` the new shard had no seal, so all tables were in dispute and such a rollback still waited. A shard with no seal
  cannot be told from one that has gone back to an older disk. So the leader now gives it the others' seal before any record moves
  (`TestAnAddedShardIsSealedBeforeItHasRecords`). If their seals are in dispute, or the leader dies between the two steps, the tables are read as before.
