# resumed-answer-is-spliced

**Found by** a model testing the clients. The Go client joined the first half of "confirmed" to the second half of "cancelled".

**Cause.** It took any replay for the answer that had broken off, though `Settle` may have given another.

**Fix.** It compares the status, the bytes already read, and a digest of the handler's headers that the gateway gives. Comparing the headers themselves would fail behind any proxy that adds its own.

**Cost.** The client hashes each keyed answer, and there is one more response header.

**Test.** `TestOnlyTheSameAnswerIsResumed`.
