# `statetest` swept away fields that a cluster keeps

- **Found by:** a model reading `statetest`, as a lead.
- **How it showed:** A field was removed, brought back by a build with no conversion, and rolled back. After `Settle` its values were gone.
- **Cause:** A manager tells its catalog that a cut is a rollback, and `statetest` never did.
- **Fix:** Deploying the very tables of an earlier version is a rollback, by the manager's rule.
- **Cost:** None.
- **Test:** `TestARollbackKeepsTheFieldsOfAVersionWithNoConversion` failed before the fix.
