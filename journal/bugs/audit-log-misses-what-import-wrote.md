# No server logged an import

- **Found by:** a tester, which is a model.
- **How it showed:** The last column of an import's entry in the audit log was empty.
- **Cause:** A process's server took an admin's calls and had no witness. A profile of a process went unlogged alike.
- **Fix:** The process's server has a witness, which passes each operator's call to its node before serving it. So all four kinds of server that take operators' calls have one, for any service. The check of an import is logged too, since it tells whether a record has a value.
- **Test:** `TestAnImportIsCheckedFirstAndKeepsIndexesRight`.
