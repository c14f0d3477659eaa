# http2-uploads-escape-quota

**Found by** a model testing overload. 1,200 HTTP/2 uploads took the node to 1,390 MiB.

**Cause.** net/http takes in up to 1 MiB of each before the handler reads, and that was not counted.

**Fix.** **In part.** An upload with a declared length counts for up to that much. One of unknown length still counts for nothing, because counting it would limit a route to 256 gRPC calls at once. A smaller window is left to try.

**Cost.** A route takes at most 256 large HTTP/2 uploads at once.

**Test.** `TestUploadsOverHTTP2CountAgainstTheirRoute`, whose second half is expected to fail.
