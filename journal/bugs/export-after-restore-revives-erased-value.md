# Commands showed erased values after a restore

- **Found by:** a tester, which is a model.
- **How it showed:** Between a restore and its sweep, `export` printed 100 erased values under a name that was in use again, and an import gave them to the program for good. `record`, `task list` and a copy of the table that the restore had brought back showed them too.
- **Cause:** Only programs applied the erasures that are later than a record's stamp.
- **Fix:** The managers give each table's erasures to the commands, which have one function for showing a record. A copy from before an erasure is not shown at all, since a conversion may have made the field from any other. That now covers a copy of a copy too. Such a copy stays on the disks until the operator deletes it, as each deploy asks.
- **Test:** `TestNoCommandShowsAnErasedValue`, `TestCommandsAreToldOfEachErasureThoughItsNameIsInUseAgain` and `TestAFieldIsNotErasedWhileACopyOfItsTableKeepsIt`.
