# method-waits-for-failed-write

**Found by** a model that had not written the code, from its author's report. It was never released.

**Cause.** A method that had overtaken a write asked for it every millisecond, and nothing told it if the write failed. So a deadlock's victim, a full disk or a record that the `Put` could not replace
held its request for 5 s and cost up to 5,000 reads. The last of these is a lasting error, and was told as a conflict that may be retried.

**Fix.** A first write always ends the wait. After the program's own error it writes the record as it was, in a transaction that can no longer commit. After the store's it aborts the transaction at once,
and the method asks every 50 ms whether that is still pending. The method's pauses also grow to 8 ms.

**Tests.** `TestAMethodSeesTheOldRecordIfItsCallersWriteHasFailed` and `TestAMethodStopsWaitingForAWriteThatTheStoreHasRefused`.
