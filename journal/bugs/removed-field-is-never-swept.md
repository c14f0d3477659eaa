# A removed field was never swept

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A field was removed within the window of its addition, or a shard was added in the window. No sweep ran, and a later build showed
  the removed value.
- **Cause:** A sweep was asked for only if some record might lack the new form, and not if one might hold an old form.
- **Fix:** The catalog lists the forms that records may hold. It asks for a sweep while one is obsolete, and rejects a build that drops the conversion
  before then.
- **Cost:** One more sweep in such cases.
- **Test:** `TestAFieldThatIsRemovedInTheWindowOfItsAdditionIsSwept`, `TestASurveyInTheWindowLeavesTheSweepToCome` and
  `TestNoFieldIsLostOverRandomChainsOfSchemas`.
- **Notes:** The model also showed that a process whose policy is late can write the old form again just after the sweep has passed a record. That
  form has none of the removed values, but it stays if the conversion is deleted before the record's next write.
