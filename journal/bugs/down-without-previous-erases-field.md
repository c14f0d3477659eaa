# A `down` that ignored `previous` erased a removed field

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster. The manual admitted a part of it.
- **How it showed:** After a plain rollback, the removed field was empty in every record that had been updated.
- **Cause:** The record took whatever `down` returned.
- **Fix:** A write also converts the record's unchanged value down. A part that this loses, that the write did not affect, and that `up` does not
  read, keeps its stored value.
- **Cost:** While two forms are written, an update of an existing record decodes and converts once more. A `down` that empties a field on purpose no
  longer does.
- **Test:** `TestADownThatIgnoresPreviousErasesNothing` and `TestAFieldThatDownDecidesIsNotPutBack`. Without the merge,
  `TestNoFieldIsLostOverRandomChainsOfSchemas` fails 126 of 1,000 chains.
- **Notes:** Copying each zero field that the newer form lacks would bring back a renamed field that was set to zero, and would pair a new amount with
  an old scale. Hence the two conditions. An `up` that ignores `previous` cannot be mended in this way, because the old version has overwritten the
  value to compare with. Elements of a list that are reordered or changed in several places have no identity, so only `down` can match them.
