# An old version that rebuilt an element dropped the new version's fields

- **Found by:** a model reviewing the known issues, on real processes.
- **How it showed:** An old request replaced an order's line by a literal with another amount. The line's new field was gone, though its type had a `state.Rest`.
- **Cause:** The literal's `Rest` was empty, and the write passed for the removal of one element and the addition of another.
- **Fix:** A write is refused if a struct's undeclared field is gone and a new struct of that type lacks it, anywhere in the record. See [the design](../hidden-bytes.md).
- **Cost:** To replace such an element on purpose takes two writes.
- **Test:** `TestAStructThatIsBuiltAnewTakesNoHiddenFieldsPlace` and `TestAChildOfARecursiveStructIsRemovedButNotRebuilt` fail without it.
