# A rollback went back twice, with a rotation between the two commands

- **Found by:** a tester, which is a model. One engineer rolled back and rotated a secret. A second plain `rollback`, a second later, went back one build more.
- **Cause:** All that was known of the serving build was read from the serving version's rollout, and the restart for a secret was a new one. The notices `bad_release_serves` and `release_regressed` ended in the same way.
- **Fix:** [A restart has its build's standing](../restarts.md). A repeated rollback no longer drops a restart that waits, which would have left the old value serving. And if a rollback overtakes a restart, `secret set` follows the rollback, where it used to say "dropped" although the new value served.
- **Test:** `TestARollbackAfterASecretDoesNotGoBackTwice`, `TestNoNumberOfRestartsForgetsARollback`, `TestABadBuildStaysBadWhenASecretRestartsIt`, `TestARegressionOutlastsARestartForASecret`, `TestARepeatedRollbackDropsNoRestartForASecret` and `TestASecretThatARollbackOvertakesIsReportedAsServing`.
