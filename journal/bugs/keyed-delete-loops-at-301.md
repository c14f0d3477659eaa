# keyed-delete-loops-at-301

**Found by** a model testing the clients. A keyed request that is redirected to the same path at another host gets that redirect for ever.

**Cause.** Under one key, each method, path and query runs once, whatever the host.

**Open.** It fails safe. Telling hosts apart is what let [a retry run twice](keyed-post-runs-twice-after-307-to-other-host.md), so I did not try an exception.

**Test.** `TestAKeyedRequestFollowsARedirectToItsCanonicalHost` is expected to fail.
