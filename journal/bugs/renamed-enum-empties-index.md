# Grouping by what methods write broke two programs

- **Found by:** a model testing [the fix for renumbered enums](renumbered-enum-empties-index.md). After a build mended "payed" to "paid", `List` gave 0 of 20 records.
  And a program that sorts by a string whose methods reject malformed values did not start. Both had worked in v0.7.0.
- **Cause:** Only the zero's bytes were in the index's name. A rejected sample was taken to show that a string does not marshal as its own bytes.
- **Fix:** The name has a hash of what the numbers from -128 to 1,023 write. A sorting field that rejects the sample is accepted, and each of its values is checked.
- **Cost:** Any change of an enum's constants, even one added at the end, has the index filled again. It refuses reads meanwhile.
- **What is left:** No sample shows a new spelling of a string or of a larger number. Such a type must go on writing the same bytes, as the manual has always required, or `List` misses its older records.
- **Test:** `TestAnIndexIsFilledAgainOnceAnEnumIsRespelled` and `TestAStringWhoseMethodsCheckItCanSort`.
