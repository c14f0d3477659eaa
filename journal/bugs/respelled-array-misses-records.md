# One sample decided how a type's methods behave

- **Found by:** a model testing the fixes of indexes.
- **How it showed:** `List` gave 0 of 20 records, with no error, for an array that is written in capitals, an empty string that is written as "standard", and an array that a later build reads under a new name.
- **Cause:** A type whose methods left one sample unchanged was taken to marshal as its own bytes. Three earlier fixes had each patched one exception to that guess.
- **Fix:** The sample is gone. Every type with methods is grouped by what it writes, and each deploy fills its index unless the program says `state.StableMethods`.
  The identifiers of four libraries, whose source we read, count as plain arrays, so that a program of v0.7.0 with a UUID keeps its index.
- **Cost:** A program's own array with methods now needs that option.
- **Test:** `TestMethodsThatRespellFewValuesAreTreatedAsAnyOthers`, which was seen to fail. `TestAnIndexTakesOnlyMethodsThatItCanRelyOn` now uses a real UUID in place of its own array.
