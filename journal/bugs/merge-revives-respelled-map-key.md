# The merge brought back a map's key that `up` respells

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break [the fix for conversions](up-without-previous-erases-field.md).
- **How it showed:** `up` put keys in lower case. After a demotion of `ann`, the old version read `Ann` as an admin too.
- **Cause:** The merge took each key that a round trip did not give back for a lost one.
- **Fix:** That rule is deleted. A map that a write changes has the keys that the conversion gives.
- **Test:** `TestAMapKeyThatUpRespellsIsNotPutBack`.
