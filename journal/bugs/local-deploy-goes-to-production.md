# The `deploy` that `up` suggested went to production

- **Found by:** a model testing the operator's commands on a real cluster.
- **How it showed:** With `PLACEWELL_CREDENTIAL` exported for production, `deploy` in the directory of a running `up` shipped an experiment to
  production.
- **Cause:** The variable silently outranked the credential that `up` leaves.
- **Fix:** When both exist and differ, every operator's command refuses unless `--credential` chooses. `up` says so.
- **Cost:** Such a shell must unset the variable or pass the flag.
- **Test:** `TestACommandDoesNotGuessBetweenTwoClusters`.
