# A restore of everything lets a revoked admin in

This bug is open. One fix was made and taken out again before it was released.

- **Found by:** a tester, which is a model.
- **How it shows:** An admin is revoked after the managers' backup. The whole cluster is lost and restored, and that admin exports the program's records.
  Join tokens and members' certificates come back in the same way.
- **Cause:** Revocations are in the managers' state and in the members' directories, so no backup of the store has them. Restored managers ask the store and the nodes for later ones.
  With nobody left to ask, they take it that there were none.
- **What failed:** In 11131aa2, managers that no shard and no node had outlived revoked every operator's certificate from before the restore, except the restorer's.
  They did so with ordinary entries in the list, which spread, merge and cannot be undone. Another tester, also a model, found two ways in which that locked rightful operators out:
  - A rehearsal never has such a witness, so it always added the entries. A server that was then moved to the real cluster, as the manual describes, brought them along.
    The real cluster refused its admin, deployer and viewer for good (`rehearsal-revokes-real-operators`, 3 of 3 runs). We had assumed that a rehearsal's list stays in the rehearsal.
  - The managers decided after 3 s, but the manual starts the nodes after the restore, and managers that are founded again do not know where the store is until `shard add`.
    So they revoked the operators beside a live store, or beside nodes that had kept their disks (`refounding-revokes-operators-beside-live-store`, 3 of 3 runs). We had taken silence for loss.

  Both follow from documented procedures, so they were worse than this bug. No time was left to test a new design, and we removed the mechanism. A second `bootstrap` still
  [counts as a restore](refounded-managers-overlook-old-machine.md).
- **Fixes left to try:** None has been built. The first two are the second tester's, and the removed mechanism would need both.
  1. Tie the entries to the lineage that made them, so that no other cluster enforces them. That needs care, since a real restore with `--forget-shards` begins a lineage too.
  2. With no shard map, go on refusing other operators without revoking them, until the first `shard add` or `shard form` shows whether the store has a past. Store servers must be able to join meanwhile.
     The procedures would start surviving nodes before the restore, except with `--forget-shards`, and a notice would say when operators have been revoked.
  3. Write the list into the shards' rows, so that both kinds of backup of the store carry it. A file or an instant from before the revocation would still lack it,
     and earlier credentials would have to be refused until the store was restored.
- **What the first two would leave:**
  - Join tokens and members' certificates. A restore of everything starts empty servers with the old tokens, before any backup of the store can be read, so the third fix is too late for those servers as well.
    The managers see the same bytes whether or not that token was revoked after their backup, and whether the real servers are lost or only switched off. They can refuse both or neither.
    Refusing both is sound, but would make every such restore wait until each host has been given a new token.
  - A certificate's date is that of the host which made it, so one from a host whose date is ahead looks new for that much longer.
  - A node that was away during a revocation counts as a witness, although it does not know of it.
- **Tests:** `TestARestoreOfEverythingRefusesAnOperatorWhoWasRevokedSinceTheBackup` and `TestARestoreOfEverythingRefusesATokenThatWasRevokedSinceTheBackup` are expected failures.
  `TestARehearsalRevokesNobody`, `TestManagersThatNobodyCanInformKeepTheirOperators` and `TestManagersThatANodeInformsKeepTheirOperators` guard against locking operators out.
