# A stopping node had a browser repeat an upload

**Found by** a model testing clients and proxies.

**How it showed.** A handler succeeded without reading a long upload, and its node got SIGTERM. The node cut the upload after 66 s, though the route's `Timeout` was longer, and Chromium sent the POST again to another gateway. It showed in 2 runs of 2, and two controls passed.

**Cause.** `finishRequests` gives a lingering upload only the minute that streams have. By reading, an upload that outlasts its route's `Timeout` may repeat in the same way.

**Fix.** [A POST over HTTP/1 starts only once its body is whole](../uploads-are-whole-first.md). An upload that is cut off has then run nothing, and one that is under way counts among the requests that a stopping node waits for.

**Tests.** `TestOnlyAnIdempotentRequestStartsBeforeItsBodyIsWhole`, `TestAnUploadThatNeverEndsRunsNothingAndLeavesNothing`, `TestAnUploadHoldsNoVersionAndRunsOnTheNewest` and `TestALeavingNodeWaitsAsLongAsTheRoutesAllow`.
