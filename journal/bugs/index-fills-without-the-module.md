# The fill of one index emptied another

- **Found by:** a tester, which is a model. After a deploy added a plain index, an index by an encrypted field listed none of its 20 records, with no error.
- **Cause:** The fill worked out all entries in a process without the module's key, and then pruned the right ones as not needed.
- **Fix:** Entries that need the table's own code are worked out [only where a module that uses the table is open](../where-a-tables-code-runs.md). Others come from the plain fields alone.
- **Tests:** `TestASweepRunsATablesOwnCodeOnlyWhereItsModuleIsOpen` and `TestAnErasureAndAPlainIndexNeedNoModule`.
