# A restored build was dropped if no node ran for five minutes

- **Found by:** a model that listed what the manual admits.
- **How it showed:** The manual keeps the nodes stopped during a restore. If that took over five minutes, nothing served until the operator found the
  binary and deployed it.
- **Cause:** The version that follows a restore had a deploy's usual patience.
- **Fix:** It is dropped for time only if another deploy waits behind it.
- **Cost:** None.
- **Test:** `TestARestoredBuildWaitsForMachinesThatReturnLate`.
