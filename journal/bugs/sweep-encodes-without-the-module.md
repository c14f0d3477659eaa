# A sweep spoilt every value that encrypts itself

- **Found by:** a tester, which is a model. After the erasure of another field, 20 of 20 records read as garbage, with no notice.
- **Cause:** The sweep ran in one machine's first process, whichever modules that had, and decoded and encoded each record.
- **Fix:** An erasure copies the other fields' bytes. A conversion runs [only where a module that uses the table is open](../where-a-tables-code-runs.md), and so does that of tasks' arguments.
- **Tests:** `TestAnErasureAndAPlainIndexNeedNoModule`, `TestASweepRunsATablesOwnCodeOnlyWhereItsModuleIsOpen` and `TestASweepGoesToAProcessThatUsesItsTable`.
