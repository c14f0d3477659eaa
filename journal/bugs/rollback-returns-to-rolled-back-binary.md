# A plain rollback returned to a binary that had been rolled back

- **Found by:** a model testing situations from public bug reports, by reading. A model testing the operator's tools then showed it on a cluster.
- **How it showed:** After builds B, A and B, a rollback and a `deploy --again`, a plain `rollback` chose the first deploy of B.
- **Cause:** Only the deploy that a rollback left was marked, and not an earlier one of the same binary.
- **Fix:** A plain rollback passes over a build whose binary a rollback has left since. If that is the serving binary, the settings must be the same too.
- **Test:** `TestAPlainRollbackPassesAnEarlierDeployOfABinaryThatWasRolledBack`.
