# A refused `restore store` with a rehearsal's target revokes real operators

This came with 4bab9089, and was never released.

- **Found by:** a tester, which is a model.
- **How it showed:** A cluster had once been restored from nothing. A later rehearsal revoked the admins' name, and backed that up to its own target.
  `restore store` was given that target on the real cluster by mistake. The command failed, and the real admins were locked out for good.
- **Cause:** `restore store` gave the target's revocations to the managers before it had checked its flags, and never asked whose target it was.
  The managers took them if their last restore had found no store, however long ago that was. Both clusters have one signing key, so the proofs held.
- **Fix:** That path is deleted, with its operation and its two keys in the managers' state. Only `restore managers` reads revocations, and only from a target with the label of the backup's own store.
  The tester proposed to take the lists after the checks, and only until one restore of the store has finished. A wrong target with the right flags would still have revoked for good, whereas the store can be restored again.
- **Cost:** If `restore managers` cannot read the target, it says so, and the operator [must revoke again](restore-revives-revoked-credential.md), as in v0.9.0.
- **Test:** `TestARehearsalsTargetRevokesNobodyInARestoredCluster`.
