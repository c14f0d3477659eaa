# A restore of everything lets a revoked admin in

This is fixed for operators and tokens in a cluster with a continuous backup. An earlier fix was taken out again before it was released.

- **Found by:** a tester, which is a model.
- **How it shows:** An admin is revoked after the managers' backup. The whole cluster is lost and restored, and that admin exports the program's records.
  Join tokens and members' certificates come back in the same way.
- **Cause:** Revocations are in the managers' state and in the members' directories, and no backup of the store had them. Restored managers ask the store and the nodes for later ones.
  With nobody left to ask, they take it that there were none.
- **What failed:** In 11131aa2, managers that no shard and no node had outlived revoked every operator's certificate from before the restore, except the restorer's.
  They did so with ordinary entries in the list, which spread, merge and cannot be undone. Another tester, also a model, found two ways in which that locked rightful operators out:
  - A rehearsal never has such a witness, so it always added the entries. A server that was then moved to the real cluster, as the manual describes, brought them along.
    The real cluster refused its admin, deployer and viewer for good (`rehearsal-revokes-real-operators`, 3 of 3 runs). We had assumed that a rehearsal's list stays in the rehearsal.
  - The managers decided after 3 s, but the manual starts the nodes after the restore, and managers that are founded again do not know where the store is until `shard add`.
    So they revoked the operators beside a live store, or beside nodes that had kept their disks (`refounding-revokes-operators-beside-live-store`, 3 of 3 runs). We had taken silence for loss.

  Both follow from documented procedures, so they were worse than this bug. No time was left to test a new design, and we removed the mechanism. A second `bootstrap` still
  [counts as a restore](refounded-managers-overlook-old-machine.md).
- **Fix:** The revocation now survives, so nobody has to be refused on suspicion. Each shard's leader writes its list to the continuous backup's target, outside any chain, so neither `--at` nor the retention affects it.
  `restore managers` finds the target in the managers' backup, and puts the operators and tokens that have the managers' proofs into the restored state. So they are in force before the first server or machine joins.
  It refuses a restorer who has been revoked, since the managers would serve nobody. A target that it cannot read holds up nothing.
- **Locking nobody out:** Only what an operator has revoked is ever refused. These three rules keep that so.
  - `restore managers` reads only a target with the label of the backup's own store, since a rehearsal's may have the same path.
  - `restore store` takes no revocations from its target. It did at first, and [a rehearsal's then revoked real operators](refused-restore-revokes-real-operators.md).
  - The names of machines and store servers are only printed. They were taken at first, which [shut out a new machine](second-restore-revokes-new-machine.md).
- **Options that lost:** None was built.

  | Option | Why not |
  | --- | --- |
  | Refuse all earlier operators, in one lineage only, or until the store shows its past | Rightful operators need new files after every restore of everything. Tokens and members are not covered, unless each host is given a new token too. |
  | A row of the store, which a file would carry too | It is read only after the servers and machines have joined, which is too late for tokens and members. An earlier instant lacks it. |
  | A file beside the credential of whoever revokes | It misses every other operator's revocations. |

- **What is left:**
  - With no continuous backup, nothing that survives knows of the revocation. The managers see the same bytes for a revoked operator and a rightful one, and can refuse both or neither.
    The same goes for a revocation in the last second, and for a target that only servers of v0.9.0 have written.
  - If `restore managers` cannot read the target, or the managers' backup is from before `backup start`, revoked operators and tokens work until they are revoked again.
  - A revoked machine or store server works until it is revoked again. No test shows this.
  - A rehearsal without `--forget-shards`, which the manual forbids, writes its own revocations to the real target.
- **Tests:** `TestARestoreOfEverythingRefusesAnOperatorWhoWasRevokedSinceTheBackup`, `TestARestoreOfEverythingRefusesATokenThatWasRevokedSinceTheBackup` and `TestALaterRestoreRevokesOperatorsAndNoNewMachine` fail without the fix.
  The first two used to have no continuous backup. Those forms remain as the expected failures `TestARestoreRefusesAnOperatorWhoseRevocationWasNeverBackedUp` and `TestARestoreRefusesATokenWhoseRevocationWasNeverBackedUp`.
  `TestARehearsalRevokesNobody`, `TestARehearsalsTargetRevokesNobodyInARestoredCluster`, `TestManagersThatNobodyCanInformKeepTheirOperators` and `TestManagersThatANodeInformsKeepTheirOperators` guard against locking operators out.
