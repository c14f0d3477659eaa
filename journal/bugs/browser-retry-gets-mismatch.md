# browser-retry-gets-mismatch

**Found by** a model testing the clients. A browser's retry of a `FormData`, or of a redirect to a page with an ETag, got `mismatch`.

**Cause.** The form has a new boundary each time, and the page a new `If-None-Match`.

**Fix.** The fingerprint leaves out a form's boundary and a GET's validators. A 304 is stored with its validators, since it suits no others. A request that
matches nothing is also compared as it was sent, which finds those and the keys of v0.5.0.

**Cost.** One more scan of a keyed form. During an upgrade, a gateway of v0.5.0 says `mismatch` for such a request that a new gateway stored.

**Tests.** `TestAFormIsReplayedWhateverItsBoundary`, `TestAFormThatV05StoredWithItsBoundaryIsReplayed` and `TestValidatorsMayChangeUnlessTheAnswerDependsOnThem`.
