# The merge gave a line another line's total

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A correct `down` sorted and numbered a list. A piano at 9000 then had a bolt's total of 5. v0.5.0 was right.
- **Cause:** The merge paired the stored list with the converted one by place, and both of its guards missed this order.
- **Fix:** The pairing and its guards are deleted. A list is one part, which is kept whole or gets what the conversion gives.
- **Cost:** While two forms are written, a `down` that drops a field of the elements refuses every change to a list in which that field is set.
  [Rounded detail is lost](list-filled-from-previous-loses-untouched-detail.md) in a changed list, as in v0.5.0.
- **Test:** `TestAConversionThatNumbersAListSwapsNoFields` and `TestAListThatAWriteChangesIsNotMixedWithTheStoredOne`.
