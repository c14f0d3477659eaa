# A default for a blank field of a list's elements made writes fail

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** `up` took each line's unit from `previous`, and gave a blank one the default "each". The new version could not write a line
  with no unit. v0.5.0 was right.
- **Cause:** The runtime saw a value in the conversion's result that the record lacked, and took that for a lost field. Its trials did not show that the
  field came from `previous`, since the default also comes out with no `previous`.
- **Fix:** [The conversion is also tried with other values in the field](merge-overrules-list-computed-from-previous.md), and a field that it takes from
  `previous` refuses nothing. A value that only appears, as in an element that the conversion adds, no longer counts as a loss.
- **Not taken:** Ignoring every blank is simpler. But with an `up` that ignores `previous` and always gives `true`, a confirmed `false` would then turn
  into `true` at the old version's next change of the list. That write is still refused, and the manual now says so.
- **What is left:** A default is not recognised if the conversion also gives it for every made-up value, or if the field has its own marshalling methods
  and is not a time. A write that leaves such a field blank is still refused.
- **Test:** `TestADefaultForABlankFieldOfAListRefusesNothing` and `TestAnElementThatAConversionAddsRefusesNothing` failed before the fix.
  `TestABlankThatAConversionWouldOverwriteRefusesTheWrite` holds the refusal.
