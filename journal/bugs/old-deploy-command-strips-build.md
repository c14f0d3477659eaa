# An older `deploy` command stripped a build's description

- **Found by:** a model testing the upgrade.
- **How it showed:** With every member on v0.6.0, the v0.5.0 command deployed a build that could not read the stored decimals, and exited 0.
  After two such deploys, a rollback brought back a revoked key.
- **Cause:** The command decodes a program's description into its own types, which drop the parts that it does not know. An older leader does the same.
- **Fix:** Upgraded managers refuse an older command's deploy, and the new command refuses to send a new build to an older leader. Rollbacks still pass.
- **What was rejected:** The program could compare its release with the deployed one when it starts. An older node strips that too, so that would stop
  builds which were deployed rightly.
- **Cost:** The `placewell` command must be upgraded wherever `deploy` runs. While only some managers are upgraded, the older command can still strip a
  new build, which the upgrade's steps say not to deploy yet.
- **Test:** `TestUpgradedManagersRefuseTheOlderCommandsDeploy` and `TestAnOlderLeaderIsNotSentWhatItWouldIgnore`. The tester's script failed before the fix, and passes.
