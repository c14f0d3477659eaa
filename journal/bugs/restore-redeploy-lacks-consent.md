# A restore dropped the redeploy of a breaking change

- **Found by:** a model reading the managers' code.
- **How it showed:** If the managers were backed up while the version before a breaking change still ran, the restore's redeploy asked for consent
  again and was dropped.
- **Cause:** The redeploy's request had no `AllowBreaking`.
- **Fix:** It has, since the build has served.
- **Cost:** None.
- **Test:** `TestARestoreDeploysABreakingChangeAgain`.
