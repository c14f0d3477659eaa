# Listing an emptied index group stalled its shard's reads

- **Found by:** a tester, which is a model.
- **How it showed:** After 80,000 records had left a group, a page of ten took 26 to 140 ms, and a third of the reads of another table were late or not served.
- **Cause:** The engine passes each deleted entry in every range, and nothing asked for a compaction. Ranges ran in the same batches as the reads of single keys.
- **Fix:** Ranges have their own queue and readers, and a batch of them ends after 20 ms. The embedded engine counts the rows that any range passes in vain. Once that is 500,000 in 5 s, it compacts the worst range, and then rests ten times as long as that took.
- **Cost:** Lists are slow for the 2 s or so until that compaction. PostgreSQL is left to its vacuum.
- **Tests:** `TestASlowRangeHoldsUpNoReadOfOneKey` and `TestRangesThatPassDeletedRowsHaveThemDropped`.
