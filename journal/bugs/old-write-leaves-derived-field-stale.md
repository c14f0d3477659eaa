# An old write did not reach a field that `up` derives

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break [the fix for conversions](up-without-previous-erases-field.md).
- **How it showed:** `up` derived a currency from a removed country. The old version moved a customer to JP, and the new one still read USD.
- **Cause:** The merge of `up` made the overwritten old form again with `down`, which copied the country from after the write. So the write looked like none.
- **Fix:** An `up` is merged only if the types show that the new form has every field of the old. Making the old form without `previous` would still have missed a write that clears the country.
- **Test:** `TestAFieldThatUpDerivesFollowsAnOldWrite`.
