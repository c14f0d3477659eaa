# A removed field that was copied to another table could not be erased, and returned

- **Found by:** a model reading the catalog against the manual, which lets a `state.Rest` go to any record.
- **How it showed:** A cart's lines, with a removed `Note`, were copied to a newer table. `--erase` said that this table had no such field, and a build that
  declared `Note` again got the old values unasked. A field that was erased in one place also came back with the next copy from another.
- **Cause:** The catalog knew a field only where some build had declared it.
- **Fix:** What one place of a Go type with a `Rest` carries is noted in all its places, and an erasure must name them all.
- **Test:** `TestAFieldIsKnownInEachTableThatItCanBeCopiedTo` and `TestAFieldIsErasedFromEachPlaceOfItsStructAtOnce`.
