# A restore of everything let a revoked admin in

- **Found by:** a tester, which is a model.
- **How it showed:** An admin was revoked after the managers' backup. The whole cluster was lost and restored, and that admin exported the program's records.
- **Cause:** Restored managers ask the store and the nodes for later revocations. With nobody left to ask, they took it that there were none.
- **Fix:** They now take it that anybody may have been revoked. If no shard and no node has outlived the old managers, the list gets an entry that revokes every operator's certificate
  from before the restore, and one that spares the restorer, who has just shown the signing key. Both are ordinary counts, so they spread, merge and are backed up like any other. Founding again follows the same rule.
- **Not taken:** Writing the list into the shards' rows. A file or an earlier instant would lack it, and the old credentials would work until the store was restored.
- **Cost:** After such a restore, a rehearsal included, every other operator needs a new credential. Servers of v0.9.0 carry the entries and do not enforce them.
- **What is left:**
  - Join tokens and members' certificates. A restore of everything starts empty servers with the old tokens, before any backup of the store can be read. The managers then see the same bytes
    whether or not that token was revoked after their backup, and whether the real servers are lost or only switched off, as in the tester's `MODE=blank`. They can refuse both or neither.
    Refusing both is sound, but would make every such restore wait until each host has been given a new token. We did not choose that.
  - A certificate's date is that of the host which made it, so one from a host whose date is ahead looks new for that much longer.
  - A node that was away during a revocation counts as a witness, although it does not know of it.
- **Tests:** `TestManagersThatNobodyCanInformRefuseEveryEarlierOperator` and `TestManagersThatANodeInformsKeepTheirOperators`.
  `TestARestoreOfEverythingRefusesATokenThatWasRevokedSinceTheBackup` is an expected failure.
