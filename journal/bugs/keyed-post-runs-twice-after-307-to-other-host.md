# keyed-post-runs-twice-after-307-to-other-host

**Found by** a model testing v0.5.0. Each retry with a refreshed token was charged another fee.

**Cause.** The retry was taken for the next hop of its own redirect.

**Fix.** A request with the method, path and query of an earlier hop is that hop's retry, whatever its host and headers; see [replays](../replays.md).

**Cost.** A keyed POST cannot [follow a redirect to its own path](keyed-delete-loops-at-301.md).

**Test.** `TestARetryIsNotTakenForTheNextHop`. The case passes.
