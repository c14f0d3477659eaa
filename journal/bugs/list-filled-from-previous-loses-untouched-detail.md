# A write to a list rounded the elements that it did not touch

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests. That closed what this entry left open, as `TestDetailThatTheOldSchemaLacksIsRefusedUntilTheSecondDeploy` shows.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A weight became a float, and `up` did not take the fraction from `previous`. The old version appended a line, and 2.75 kg read 2 kg.
- **Cause:** A list that a write changes gets what the conversion gives, as in v0.5.0. The runtime used to pair the elements of some lists, but
  [that gave wrong answers](numbered-list-swaps-derived-fields.md) to correct programs.
- **What failed:** I paired elements only by equal values, kept them only whole, and checked the pairing against the other form. That passed this case and
  every other test. But elements may depend on each other: with a `down` that numbers them, an append to lines 1 and 3 gave 1, 3 and 3. Refusing each rounded
  value [has been tried too](widened-list-field-refuses-small-values.md), and stops programs that follow the manual of v0.5.0.
- **Test:** `TestAListThatIsFilledFromPreviousKeepsItsDetail` is expected to fail.
