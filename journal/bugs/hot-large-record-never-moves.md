# The slot of a busy large record never moved

- **Found by:** a tester, which is a model.
- **How it showed:** The move of one record of 300 kB had not ended after 40 s. With 200 kB it took half a second.
- **Cause:** `packChanges` ended a full page before it skipped the log's other entries for the same key, so the record was sent once for each past write. And a span was released only once one page held all the rest, which several busy records never allow.
- **Fix:** A row is sent only for the last of its key's entries. A span is also released once 32 pages in a row have each left at most 16, and its clients then wait for those.
- **What is left:** A move still does not end while over 16 pages of distinct rows are rewritten faster than they are sent. Releasing then would stop the slots for long.
- **Test:** `TestTheMoveOfABusyLargeRecordEnds`, which now has 5 and 20 busy records too.
