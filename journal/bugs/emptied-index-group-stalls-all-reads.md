# Listing an emptied index group stalls its shard's reads (open)

- **Found by:** a tester, which is a model.
- **How it shows:** After 80,000 records had left a group, a page of ten took 26 to 140 ms, and a third of the reads of another table were late or not served.
- **Cause:** The engine passes each deleted entry in every range, and nothing asks for a compaction. Ranges run in the same batches as the reads of single keys. The test shows the second of these.
- **Test:** `TestASlowRangeHoldsUpNoReadOfOneKey` is expected to fail.
