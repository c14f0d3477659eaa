# burst-of-9k-grpc-calls-is-refused

**Found by** a model testing the fix of http2-uploads-escape-quota. Of bursts of 1,000 gRPC calls of 9,000 bytes, about one in seven was refused for memory.

**Cause.** The gateway read only 8 KiB ahead, and counted a longer call for a whole window of 1 MiB until its handler had read it.

**Fix.** The gateway reads up to 64 KiB ahead, whether or not the handler has begun, and counts the bytes that it holds. Only a longer call counts for a window.
Raising the old threshold alone would not have done: a narrow stream stops reading at 16 KiB, and would then have counted for nothing while net/http filled its window.

**Cost.** The goroutine and the copy now last for a call's first 64 KiB. A route still takes at most 256 larger calls at once that are not being read.

**Test.** `TestACallThatIsNotYetReadCountsAgainstItsRoute`.
