# Fixed: a wrong stored value passed for a new field

- **Found by:** a tester, which is a model. A discount in an `omitempty` field, and one more key in a map, were listed as new fields.
- **Cause:** A name counted as new if the old copies' bytes lacked it.
- **Fix:** The orders carry the schemas that have maps or new fields. Only those say what is new, and a map's keys are a part of its value. See [the design](../true-trials.md).
- **Tests:** `TestOnlyTheSchemaSaysThatAStoredFieldIsNew`.
