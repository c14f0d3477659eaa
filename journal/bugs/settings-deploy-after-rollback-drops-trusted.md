# A build that is deployed again after its rollback drops a later build's bytes

- **Found by:** a tester, which is a model. After a rollback it deployed the same binary with one setting changed. An `Update` of another field then dropped a later build's addition to a trusted value, in 10 of 10 records. v0.9.0 does the same.
- **Cause:** Only a rollback, or a version that drains, counts as superseded. Any deploy counts as the newest build.
- **Open, with a fix to try:** A deploy could stay superseded for each trusted type whose edition is still the rollback's. The catalog knows a binary's hash only if it has types whose bytes vary, so that alone would not do.
- **Test:** `TestABuildThatIsDeployedAgainAfterItsRollbackIsStillSuperseded`, an expected failure.
