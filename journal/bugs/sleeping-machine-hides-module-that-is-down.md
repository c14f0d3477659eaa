# A rollback did not say that it went on without a module

- **Found by:** `TestOneModulesOutageDoesNotBlockARollback`, in one run on a busy host.
- **How it showed:** A module could not open, and `rollback` succeeded without naming it.
- **Cause:** By reading, since that run kept no statuses. A rollback adopts a standby without waiting for the last machine to wake. That machine lists its closed modules as running, so the module did not count as down everywhere.
- **Fix:** Once the rollback may go ahead, only the machines that have woken are asked.
- **Test:** `TestAMachineThatHasYetToWakeHidesNoModuleThatIsDown`.
