# An erasure left the values in a copy of the table

- **Found by:** a model reading the manual, which admitted it. On real processes, `deploy --erase` was accepted beside such a copy.
- **Cause:** Only a version that declares a table sweeps it, and none need declare what `restore table` makes. Nothing could delete a copy either.
- **Fix:** The catalog notes a copy's origin, and an erasure is refused while a copy may hold the field or what it was converted from. `placewell tables delete` deletes a copy, and `restore table` can then make it again without the field.
  A copy cannot begin between an erasure's check and its cut. Copies of earlier releases have no origin, so any table with that field counts, if no version has declared it.
- **Second fix:** A model that tested this restored the store to a time at which the deleted copy existed, and `export` showed the values. A build that declares such a copy is now refused, and every deploy warns of it.
  The operator must still delete it again, like any record that a restore brings back.
- **Option that lost:** The managers could sweep copies. But they cannot follow a value through a conversion, and a declared copy needs its own checks, so the refusal would be needed too.
- **Test:** `TestAFieldIsNotErasedWhileACopyOfItsTableKeepsIt` and `TestAnErasureLeavesNoValueInACopyOfItsTable` fail without it.
