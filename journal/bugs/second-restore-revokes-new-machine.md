# A later restore of the managers revokes a machine that nobody revoked

This came with 4bab9089, and was never released.

- **Found by:** a tester, which is a model.
- **How it showed:** A machine was revoked after the managers' backup, and everything was restored while the continuous backup's target was out of reach. A new machine took the name.
  The target returned, and the next restore of the managers shut the new machine out.
- **Cause:** The new machine joined managers that lacked the revocation, so it had the generation of its revoked namesake. `restore managers` then read the revocation from the target.
- **Fix:** `restore managers` takes no name of a machine or a store server from a target. It prints those that the backup lacks, with the command that revokes each.
  Operators and tokens are revoked for good, so they have no rightful namesakes, and are still taken.
- **Options that lost:** Both are the tester's, and neither was built.
  - Log the target's lists at `backup start`, and pass over them later. A restore from a backup that is older than that log would still shut the machine out.
  - Take the names only if no store is left. The new machine may outlive the store too.
- **Cost:** After a restore of everything, a machine or store server that was revoked since the managers' backup [works until it is revoked again](restore-revives-revoked-credential.md), as in v0.9.0.
- **Test:** `TestALaterRestoreRevokesOperatorsAndNoNewMachine`.
