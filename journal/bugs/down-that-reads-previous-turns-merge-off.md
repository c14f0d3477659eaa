# A `down` that read `previous` turned off the merge of `up`

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break the fixes.
- **How it showed:** An `up` that ignored `previous` erased the new field, as in v0.5.0.
- **Cause:** The guard of the merge looked at `down`.
- **Fix:** [Its replacement](old-write-of-downs-default-is-lost.md) does not.
- **Cost:** None.
- **Test:** None of its own. The tester's script failed before the fix, and passes.
