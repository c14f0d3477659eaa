# resumed-answer-loses-trailers

**Found by** a model testing the clients. A resumed answer had no trailers.

**Cause.** Only the body was replaced.

**Fix.** The replay's trailers are given to the caller's response at its end.

**Cost.** None.

**Test.** `TestOnlyTheSameAnswerIsResumed`.
