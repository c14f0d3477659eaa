# `restore table` brought an erased field back

- **Found by:** a model testing the operator's tools.
- **How it showed:** A field was erased, and its name used anew. A copy of the table from before that showed the erased values in 100 of 100 records.
- **Cause:** The copy got only the history that its table had in the backup.
- **Fix:** It also gets the erasures that its table has had since.
- **Second fix:** `export` still showed the values, since nothing sweeps a table that no release declares. Now the command takes them out before it writes
  a record. To hide them in `export` was rejected, since they would stay in the store and its backups.
- **Cost:** An erasure also takes the same path out of a copied record of an earlier schema. It cannot follow a value that a conversion gave another name.
- **Test:** `TestACopyTakesTheLaterErasuresOfItsTable` and `TestACopyLeavesOutWhatItsTableHasErased`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
