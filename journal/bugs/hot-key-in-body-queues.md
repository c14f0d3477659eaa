# hot-key-in-body-queues

**Found by** a model that read the journal's weaknesses. In a gateway's test, a key in a JSON body came twice as often as its owner could serve it.
After 30 s the owner's queue was 30 s long. It was not run on real processes.

**Cause.** Hot spots were found only by a URL's path and query.

**Fix.** While some of a route's requests meet a queue that others do not, the gateway also hashes each request's headers, and the fields of its body's
first KiB. One of those gets a line of its own once its queue has been seen to grow by 500 ms.

**Wrong guess.** Treating those like the URL's parts refused requests with no overload: a tenth of them, which always wait 2 s for the store, were
singled out by their bodies. Hence the need for growth.

**What remains.** A key is not found in a binary or streamed body, as gRPC's are, nor past the first 24 fields or headers. The cure for those is for a reply to
name the key at which it queued, but the gateway would still have to tell it from the next request's bytes.

**Cost.** For 10 s after a request has been singled out, each of its route's requests costs up to 48 hashes and an allocation, under the gateway's lock.

**Tests.** `TestAHotKeyOutsideTheURLIsLimited`, `TestAHotKeyIsFoundInABody` and `TestRequestsThatAlwaysWaitLongAreNotLimitedForTheirBodies`.
`TestAHotKeyInABinaryBodyIsLimited` is expected to fail.
