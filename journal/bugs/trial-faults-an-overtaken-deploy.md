# The trial took a true exit status for a failure

- **Found by:** a run of `workloads/faults-releases.json`.
- **How it showed:** The workload rolls a version back 2 s after deploying it. The trial reported that the deploy had failed with no fault.
- **Cause:** The checker was outdated. A deploy that a rollback overtakes before its verdict now exits with 1, where v0.5.0 printed a warning and exited with 0.
- **Fix:** The checker accepts that one error, if the version had its cut, and a rollback that was given before the deploy returned was cut after it. The
  workload is unchanged.
- **Cost:** None.
- **Test:** Four rows of the checker's table in `check_test.go`, of which three must still be caught.
