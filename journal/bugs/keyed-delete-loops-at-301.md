# keyed-delete-loops-at-301

**Found by** a model testing the clients. A keyed DELETE that was redirected to the same path at another host got that redirect for ever.

**Cause.** Under one key, each method, path and query ran once, whatever the host.

**Fix.** The redirect of a PUT or DELETE also stores the host that it names, if that is another. A request to that host is then the next hop.
No other method gets this. Nothing tells that hop from a retry that is sent to the other host, and [a POST must not run twice](keyed-post-runs-twice-after-307-to-other-host.md).

**Cost.** 12 bytes in such a redirect's record.

**Tests.** `TestOnlyARepeatableMethodFollowsARedirectToItsCanonicalHost` and `TestTwoHostsThatRedirectToEachOtherEachRunOnce`.

**Withdrawn.** That second run [could repeat work](redirected-put-runs-again.md#the-exception-is-gone). The second hop now gets a 422 that says what to do, and does not loop.
Those two tests are replaced by `TestAKeyedRequestCannotFollowARedirectToItsOwnPath` and `TestTwoHostsThatRedirectToEachOtherRunOnce`.
