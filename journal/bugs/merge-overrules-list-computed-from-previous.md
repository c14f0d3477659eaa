# The merge overruled a list that `up` computed from `previous`

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests. That closed what this entry left open: there is no `previous`, and no conversion is overruled.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** `up` added a tag to those of `previous`, and the new version read the list without it. An `up` that altered a field of each element made
  writes fail. v0.5.0 was right in both.
- **Cause:** The rule that leaves a part to the conversion made an exception for lists and maps, so that a list that is only filled from `previous` would
  keep its rounded detail. Its two trials also missed any conversion whose result is the one for no `previous`, as when every tag has expired.
- **Fix:** The exception is deleted. A stored list is put back only if it differs from the result in no part that the conversion computes from
  `previous`, which still keeps that detail. The conversion is also tried with blank and with large values in each field that it changes or that the
  other form lacks. A trial can only prove that a part depends on `previous`, so it takes nothing from a conversion that ignores it.
- **Cost:** Up to three more conversions for each such field, in a merge that has something to put back. With one forgotten field, single reads after an
  old write took 0.8 ms in place of 0.2 ms for a list of 10 elements, and 0.5 s in place of 0.1 s for one of 9,000.
  An `up` that copies hidden elements from `previous` counts as taking all their fields, so a field that it forgets in the other elements is no longer
  guarded by a refusal while the record has hidden ones.
- **What failed:** Trying every field made those reads 20 times slower. Counting a list's length as all its fields let a forgotten field through.
- **Test:** `TestAListThatIsComputedFromPreviousIsLeftToTheConversion` and `TestConversionsThatUsePreviousAreNeitherOverruledNorRefused` failed before the
  fix. The second compares generated writes with what the conversions alone give. It passes on v0.5.0, and passed 3,840 seeds here. Its first model was
  wrong to demand that a conversion which ignores `previous` replace a part that the write did not affect.
- **Open:** No set of trials finds every use of `previous`. A conversion that resets a part unless it holds one particular value looks like one that forgot
  it, so the stored value is put back, or in a list's elements the write is refused. Trusting every conversion would bring back the erased fields.
  `TestAConversionMayResetAllButOneValue` is expected to fail.
