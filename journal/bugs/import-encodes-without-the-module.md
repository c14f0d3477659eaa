# An import ran marshalling methods where their module was not open

- **Found by:** a tester, which is a model.
- **How it showed:** A field that encrypts itself with its module's key read as garbage in 20 of 20 imported records.
- **Cause:** The command chose any process, and that marshalled each value afresh.
- **Fix:** The command chooses by the fitness that sweeps go by, and the process holds those modules open for the batch. The line's own bytes are stored.
- **Test:** `TestAnImportRunsWhereTheTablesModuleIsOpen`.
