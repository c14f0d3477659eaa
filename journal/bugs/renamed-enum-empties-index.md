# Grouping by what methods write broke two programs

- **Found by:** a model testing [the fix for renumbered enums](renumbered-enum-empties-index.md). After a build mended "payed" to "paid", `List` gave 0 of 20 records.
  And a program that sorts by a string whose methods reject malformed values did not start. Both had worked in v0.7.0.
- **Cause:** Only the zero's bytes were in the index's name. A rejected sample was taken to show that a string does not marshal as its own bytes.
- **Fix:** The name has a hash of what the numbers from -128 to 1,023 write. A sorting field that rejects the sample is accepted, and each of its values is checked.
- **Cost:** Any change of an enum's constants, even one added at the end, has the index filled again. It refuses reads meanwhile.
- **Test:** `TestAnIndexIsFilledAgainOnceAnEnumIsRespelled` and `TestAStringWhoseMethodsCheckItCanSort`.

## Strings

No sample shows a new spelling of a string, so `List` still missed its older records. So it did if only the method that reads had learnt to turn an old name into a new one.

- **Fix:** Such an index depends on a build's code, as one under a conversion does. So each version fills it for itself, unless the program says `state.StableMethods`. A rollback from a build that did not say so fills it too.
- **Cost:** Until the program adds that option, the index refuses reads after every deploy.
- **Not taken:** Grouping strings by their memory again misses a constant whose text changes while its stored name stays. Checking one record of each group misses what the old version writes during the rollout.
- **Later:** This rule [replaced the samples of enums](later-name-table-hides-renamed-enum.md) too.
- **Test:** `TestAnIndexIsFilledAgainOnceAStringMayBeRespelled` was seen to fail, and passed 20 runs with the race detector.
