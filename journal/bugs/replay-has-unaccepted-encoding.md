# replay-has-unaccepted-encoding

**Found by** a model testing the clients. A retry that accepted only `identity` was replayed gzip.

**Cause.** `Accept-Encoding` may change, and the stored encoding was ignored.

**Fix.** Such a retry gets `mismatch`.

**Cost.** None.

**Test.** `TestAReplayIsInAnEncodingThatTheRetryAccepts`.
