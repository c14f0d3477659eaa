# `restore table` brought an erased field back

- **Found by:** a model testing the operator's tools.
- **How it showed:** A field was erased, and its name used anew. A copy of the table from before that showed the erased values in 100 of 100 records.
- **Cause:** The copy got only the history that its table had in the backup.
- **Fix:** It also gets the erasures that its table has had since.
- **Second fix:** `export` still showed the values, since nothing sweeps a table that no release declares. Now the command takes them out before it writes
  a record. To hide them in `export` was rejected, since they would stay in the store and its backups.
- **Third fix:** A value that a conversion had renamed came back under its old name. A conversion is any code, so nothing can follow the value.
  The command now refuses records of an earlier schema than an erasure's, until `--without` names the erased field's sources. It refuses a name that no record has.
- **Cost:** An erasure also takes the same path out of a copied record of an earlier schema. A table that has erasures is read once more.
- **Test:** `TestACopyTakesTheLaterErasuresOfItsTable`, `TestACopyFromBeforeAConversionNeedsTheSourcesOfAnErasedField` and `TestACopyLeavesOutWhatItsTableHasErased`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.

The third fix was also tried on real processes, where the copy had 0 of 100 erased values with `--without`, and all 100 with an empty one, which is what the command did before.
