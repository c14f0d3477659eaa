# An old request erased a field that a one-way change had added again

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A field was removed and later added again, both times with `From(up, nil)`. No consent was asked, and an old request emptied the
  field.
- **Cause:** The serving build knew the new form as its own old one, so it could rewrite the record. A one-way `up` has no reason to use `previous`.
- **Fix:** A return to a schema that the serving build converts from is rejected unless both conversions are two-way. A higher `state.Number` makes it
  an ordinary breaking change.
- **Cost:** Such a deploy needs a number.
- **Test:** `TestAOneWayReturnNeedsANumber`. Without the rule, `TestNoFieldIsLostOverRandomChainsOfSchemas` fails 62 of 1,000 chains.
