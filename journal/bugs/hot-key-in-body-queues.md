# hot-key-in-body-queues

**Found by** a model that read the journal's weaknesses. In a gateway's test, a key in a JSON body came twice as often as its owner could serve it.
After 30 s the owner's queue was 30 s long. It was not run on real processes.

**Cause.** Hot spots were found only by a URL's path and query.

**Fix.** While some of a route's requests meet a queue that others do not, the gateway also hashes each request's headers, and the fields of its body's
first KiB. One of those gets a line of its own once its queue has been seen to grow by 500 ms.

**Wrong guess.** Treating those like the URL's parts refused requests with no overload: a tenth of them, which always wait 2 s for the store, were
singled out by their bodies. Hence the need for growth.

**Binary bodies** came later. The body is also read as protobuf, and cut at bytes that are not text. A gRPC or Connect call's first message is taken from what
the gateway reads ahead anyway. Reading a form as protobuf gave a second trait for one key, with a line of its own that had stale figures, and the queue reached 14 s.
So traits that one request proves now share a line.

**What remains.** A key is not found in a compressed body, in a plain upload that is streamed, nor past the first 24 fields or headers.

**Cost.** For 10 s after a request has been singled out, each of its route's requests costs up to 72 hashes and an allocation. A call that sends no message waits 5 ms.

**Tests.** `TestAHotKeyOutsideTheURLIsLimited`, `TestAHotKeyInABinaryBodyIsLimited`, `TestAHotKeyIsFoundInABody` and `TestRequestsThatAlwaysWaitLongAreNotLimitedForTheirBodies`.
