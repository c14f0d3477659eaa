# A table that v0.6.0 changed after a rollback could never be rebuilt

- **Found by:** a model reading the catalog.
- **How it showed:** A rebuilt program was rolled back to its build of v0.6.0, which then changed a field's type and swept. Every later rebuild was refused,
  because "a name keeps its type".
- **Cause:** The catalog still had the fields that the first rebuild had declared.
- **Fix:** A sweep by a build of v0.6.0 forgot them. Since v0.9.0 runs no such build, the cut to one that merges that schema does.
- **Test:** `TestATypeMayHaveChangedUnderV06AfterARollbackToIt`.
