# A dropped deploy left no way back during an outage

- **Found by:** a model, in an earlier round.
- **How it showed:** The deploy ended the standby, and the rollback then failed on a module whose dependency was down.
- **Fix:** Its case passes on the rebuilt code, in which a rollback goes on without a module that does not open.
- **Test:** `TestOneModulesOutageDoesNotBlockARollback` in `e2e`.
