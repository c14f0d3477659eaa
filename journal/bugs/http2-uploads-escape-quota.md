# http2-uploads-escape-quota

**Found by** a model testing overload. 1,200 HTTP/2 uploads took the node to 1,390 MiB.

**Cause.** net/http takes in up to 1 MiB of each before the handler reads, and that was not counted.

**Fix.** An upload with a declared length counts for up to that much. One of unknown length counts for 1 MiB, except while the gateway waits for its client.
A call of gRPC or Connect counts for that only once 64 KiB of it has arrived, since counting each from its start would refuse a burst of over 256 small calls.
net/http does not say how much it holds, so the gateway reads that much ahead of the handler. A smaller window would have slowed every upload.

**Cost.** A route takes at most 256 HTTP/2 uploads at once that are large, or that have no length and are not being read. Each gRPC or Connect call
takes a goroutine and a copy of its first bytes. Calls that were admitted before their bodies came can exceed the quota, which then keeps new ones out.

**Tests.** `TestUploadsOverHTTP2CountAgainstTheirRoute`, `TestAStreamOfMessagesCountsOnlyWhileItsHandlerLags` and `TestACallThatIsNotYetReadCountsAgainstItsRoute`.
