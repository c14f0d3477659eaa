# A build that was deployed again after its rollback dropped a later build's bytes

- **Found by:** a tester, which is a model. After a rollback it deployed the same binary with one setting changed. An `Update` of another field then dropped a later build's addition to a trusted value, in 10 of 10 records. v0.9.0 does the same.
- **Cause:** Only a rollback, or a version that drains, counted as superseded. Any deploy counted as the newest build.
- **Fix:** A rollback notes, for each trusted type, the edition of the build that it replaces. A deploy inherits that note if it has the same binary.
- **Rejected:** To mark the whole table would refuse the writes of another trusted type, which the deploy has just changed. To go by an equal edition alone would keep every program behind for ever after its first rollback.
  To inherit `Use.Changed` would do so wherever an older edition was still in its rollback window.
- **Cost:** A `Put` that would respell such a value can be refused until another binary is deployed.
- **Left:** [Another binary](rebuilt-fix-drops-trusted.md) counts as the newest. A build of v0.9.0 describes no trusted types, so its deploy still counts as the newest. So does a deploy of older code with no rollback before it, which is how a program drops a field on purpose.
- **Tests:** `TestABuildThatIsDeployedAgainAfterItsRollbackIsStillSuperseded` and the cases "deploy of the rollback's build" in state/trusted_test.go.
