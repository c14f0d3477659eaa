# The slot of a busy large record never moves (open)

- **Found by:** a tester, which is a model.
- **How it shows:** The move of one record of 300 kB had not ended after 40 s. With 200 kB it took half a second.
- **Cause:** `packChanges` ends a full page before it skips the log's other entries for the same key, so the record is sent once for each past write.
- **Test:** `TestTheMoveOfABusyLargeRecordEnds` is expected to fail.
