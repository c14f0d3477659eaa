# Reads of large records took a store server past its memory

- **Found by:** a tester, which is a model.
- **How it showed:** Thirty requests that each read 100 records of 1 MB took the leader from about 200 MiB to between 986 and 1,377.
- **Cause:** Every bound on reads counted operations. `runReads` fetched up to 2,048 values before it sent one, and the next batch did not wait for those to be sent.
- **Fix:** A batch of reads or writes fetches at most 16 MiB ahead, and is cut to an eighth if that is too little. It ends once its answers have 8 MiB. A client's reads wait while 4 MiB of its answers are unsent, or while any are and the server has 32 MiB. So a client that does not read holds up no other.
  Large writes have [bounds of their own](../busy-store.md).
- **What is left:** Each connection can still hold its share of one batch, and one step that resolves 512 locks fetches all their records.
- **Tests:** `TestABatchOfReadsIsBoundedInBytes`, `TestABatchWhoseRowsAreTooLargeIsCutAndFailsNothing`, `TestReadsWaitForAClientThatTakesNoAnswers` and `TestReadingAheadGivesUpAtItsBound`.
