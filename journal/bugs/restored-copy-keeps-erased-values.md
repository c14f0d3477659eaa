# A copy that a restore brings back keeps erased values

- **Found by:** a model testing [the erasure of tables' copies](erasure-misses-table-copy.md). Another reproduced what is left.
- **How it shows:** A table's copy is deleted, a field is erased, and the store is restored to a time at which the copy existed. The table is swept again, but the copy keeps the values until `placewell tables delete`. No build or command reads them.
- **Cause:** Only a version that declares a table sweeps it, and a deletion is not repeated after a restore.
- **Not fixed.** The managers know such a copy, and could delete it. But it holds other fields too, which the operator may have restored the store to get.
- **Test:** `TestARestoreBringsBackNoErasedValueInADeletedCopy`, an expected failure.
