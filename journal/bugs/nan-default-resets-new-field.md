# An old version's write reset a new field whose default is NaN

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model reading the merge of forms.
- **How it showed:** `up` ignored `previous` and gave a new field NaN. After a write by the old version, a stored 5 read as NaN.
- **Cause:** The merge restores a part that the write left alike, and `reflect.DeepEqual` finds no NaN like another.
- **Fix:** Parts that may hold a NaN or a function are also alike if they are stored alike.
- **Cost:** During a two-way change whose conversion loses something, such parts are encoded when they differ.
- **Test:** `TestAFieldWhoseDefaultIsNaNSurvivesAnOldWrite` failed before the fix.
