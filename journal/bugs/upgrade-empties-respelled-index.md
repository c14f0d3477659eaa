# Rebuilding a program of v0.7.0 emptied its indexes

- **Found by:** a model testing the fixes of indexes.
- **How it showed:** After the rebuild, an index by an array that trims its padding listed 0 of 20 records, with no error.
- **Cause:** This was a regression from [an earlier fix](respelled-string-lists-nothing.md). It changed the group of some values, but kept the index's name, and so its entries.
- **Fix:** [Every group with methods](respelled-array-misses-records.md) has another name than in v0.7.0, so it is filled afresh.
- **Cost:** Such an index refuses reads once, while it is filled.
- **Test:** `TestMethodsThatRespellFewValuesAreTreatedAsAnyOthers`, which was seen to fail.
