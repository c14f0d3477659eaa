# An index by an enum was empty once the enum's numbers changed

- **Found by:** a model testing the core. A build added a constant in the middle of an enum that is stored by name. `List` gave 0 of 20 records, and then deleted their entries.
- **Cause:** Entries were made from a value's memory. Only what its methods write means the same in the next build.
- **Fix:** Such a field is grouped by what its methods write, and cannot sort. The index's name says so, which has an index of v0.7.0 filled again.
  The name also has a hash of what the zero writes, since a record that lacks the field reads as the zero.
  A string or array that marshals as its own bytes keeps its name, entries and order. A sample decides that at start-up, and each value is checked.
- **Cost:** Such an index refuses reads once, after the first deploy with this library. A program that sorts by such a field, or groups by one whose methods vary, does not start.
- **Notes:** The zero is marshalled when `NewIndex` runs. If the methods use a table that is filled later, a new meaning of the zero goes unseen.
  Only records that lack the field are then in the wrong group, and their value has changed its meaning too.
- **Later:** This fix caused [two bugs](renamed-enum-empties-index.md).
- **Test:** `TestAnIndexByAnEnumOutlastsItsNumbers`, `TestAnIndexIsFilledAgainOnceItsZeroMeansSomethingElse` and `TestAnIndexTakesOnlyMethodsThatItCanRelyOn`.
