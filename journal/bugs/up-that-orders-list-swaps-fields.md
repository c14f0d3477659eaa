# A conversion that orders a list made its elements swap fields

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model trying to break the merge, for `up` and for `down` (down-that-orders-list-swaps-fields).
- **How it showed:** A correct conversion built a sorted list from a map. After the other version's write, a piano at 9000 had a bolt's price of 5.
- **Cause:** The merge took one place in the converted list and in the stored one for one element.
- **Fix:** If some element lies in different places in those two lists, the list is not merged, and the conversion decides.
- **Cost:** Both lists are encoded once more in such a merge.
- **Test:** `TestAConversionThatOrdersAListSwapsNoFields` failed before the fix, in both directions.
- **Notes:** That rule missed a conversion that also alters each element that it moves, as `TestAConversionThatOrdersAndAltersAListSwapsNoFields` showed. So the
  conversion now runs once more with no `previous`. A list that comes out otherwise is one that the program fills itself, and is never merged.
- **Later:** Both rules missed a conversion that numbers the elements. [The pairing is deleted](numbered-list-swaps-derived-fields.md).
