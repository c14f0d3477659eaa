# An export gave dollars and cents side by side

- **Found by:** a model using the operator's commands during a change of schema.
- **How it showed:** Two records of ten dollars were exported as 10 and 1000, with nothing to tell them apart. The export of a declared table with no
  records failed.
- **Cause:** Each line had its last writer's form and no name for it. The command asked only the store, which cannot tell an empty table from a misspelt one.
- **Fix:** Each line has its schema's number, and `record` names it whenever the table may hold another than the program's. Both ask the managers for the tables.
- **Test:** `TestExportAndRecordNameEachSchema`, on real processes.
