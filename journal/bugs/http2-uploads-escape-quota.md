# http2-uploads-escape-quota

**Found by** a model testing overload. 1,200 HTTP/2 uploads took the node to 1,390 MiB.

**Cause.** net/http takes in up to 1 MiB of each before the handler reads, and that was not counted.

**Fix.** An upload with a declared length counts for up to that much. One of unknown length counts for 1 MiB, except while the gateway waits for its client.
A call of gRPC or Connect counts only once 8 KiB of it has been read, since counting each from its start would refuse a burst of over 256 small calls.

**What remains.** Large calls of gRPC or Connect that wait for their turn, or whose handlers have not begun to read, are not counted. A smaller window would bound them, and slow every upload.

**Cost.** A route takes at most 256 HTTP/2 uploads at once that are large, or that have no length and are not being read.

**Tests.** `TestUploadsOverHTTP2CountAgainstTheirRoute` and `TestAStreamOfMessagesCountsOnlyWhileItsHandlerLags`. `TestACallThatIsNotYetReadCountsAgainstItsRoute` is expected to fail.
