# `restore table` brought an erased field back

- **Found by:** a model testing the operator's tools.
- **How it showed:** A field was erased, and its name used anew. A copy of the table from before that showed the erased values in 100 of 100 records.
- **Cause:** The copy got only the history that its table had in the backup.
- **Fix:** It also gets the erasures that its table has had since.
- **Cost:** None. `export` shows the values until a release declares the copy, and sweeps it.
- **Test:** `TestACopyTakesTheLaterErasuresOfItsTable`.
