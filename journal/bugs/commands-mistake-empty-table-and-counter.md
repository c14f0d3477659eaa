# Commands took an empty table for a missing one, and a counter for a table

- **Found by:** a tester, which is a model.
- **How it showed:** `record` on a counter said that there was no such record, and an empty table could be called missing.
- **Cause:** A table counted as known only if it might have records, so one that a survey had found empty was not. `record TABLE` failed for any empty table. Nothing looked for a counter.
- **Fix:** The managers list every declared table, and the commands look for a counter before they call a name unknown.
- **Test:** `TestCommandsTellAnEmptyTableFromAMissingOneAndFromACounter` and `TestADeclaredTableIsListedThoughItHasNoRecords`.
