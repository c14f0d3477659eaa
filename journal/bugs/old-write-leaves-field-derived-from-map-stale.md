# An old write did not reach a field derived from what `up` drops

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break the fixes.
- **How it showed:** `up` turned a map's entry into a currency, and dropped it. The old version moved a customer to JP, and the new one still read USD. v0.5.0
  was right.
- **Cause:** This is the [earlier regression](old-write-leaves-derived-field-stale.md) again. The types show that the new form has every field, but not that it
  has every value.
- **Fix:** An `up` is not merged if it drops or changes a value. My first guard [asked `down` instead](old-write-of-downs-default-is-lost.md).
- **What failed:** I marked at each write whether `up` gave the form back, and merged only marked forms. The model of schema chains then lost fields, since a
  form is often written by a build that has no such `up` yet. Undoing the merge would bring back the loss of every new field under an `up` that ignores
  `previous`, which is a far likelier mistake.
- **Cost:** One more decoding for a record that the old version wrote last.
- **Test:** `TestAFieldThatUpDerivesFromWhatItDropsFollowsAnOldWrite` failed before the fix.
- **Later:** That guard missed an old write that cleared the source. [The guess and its guards are deleted](up-beside-rename-erases-field.md).
