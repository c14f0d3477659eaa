# A copy that a restore brings back keeps erased values

- **Found by:** a model testing [the erasure of tables' copies](erasure-misses-table-copy.md). Another reproduced what is left.
- **How it shows:** A table's copy is deleted, a field is erased, and the store is restored to a time at which the copy existed. The table is swept again, but the copy keeps the values until `placewell tables delete`. No build or command reads them.
- **Cause:** Only a version that declares a table sweeps it, and a deletion is not repeated after a restore.
- **Fix:** The managers log each table that `tables delete` has emptied. If one that no version has declared has records again, the leader takes its origins' erased fields out of them, once in each generation.
  It edits them as `restore table` would. That also covers a copy which was made again under the same name, and which a restore replaces by the first one. The other fields stay, and no command or build gains access to them.
- **Option that lost:** To delete every copy that the catalog calls returned. Restored managers may have forgotten that a later build made its name a table of the program's, and would delete live records.
  For the same reason, a restore or a recovery of the managers empties the list of deleted copies.
- **What is left:** The values stay until `tables delete` if the managers have gone back since the deletion, if a release before this one deleted the copy, or if a version has ever declared it.
  So do those of a field from which a conversion made the erased one, since only the operator can name it.
- **Test:** `TestARestoreBringsBackNoErasedValueInADeletedCopy` fails without it.
