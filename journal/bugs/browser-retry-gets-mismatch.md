# browser-retry-gets-mismatch

**Found by** a model testing the clients. A browser's retry of a `FormData`, or of a redirect to a page with an ETag, gets `mismatch`.

**Cause.** The form has a new boundary each time, and the page a new `If-None-Match`.

**Open.** It fails safe, and there was no time for it.

**Test.** `TestAFormIsReplayedWhateverItsBoundary` is expected to fail.
