# catch-all-hides-removed-route

**Found by** a model testing the operator's tools. A release lost half of all traffic to the program's own 404 page on `/`, and was called good.

**Cause.** A request was held against its former route only if no route matched it.

**Fix.** A request that an older, wider route now takes is also counted under the route that is gone, with its real result. Counting only its 404s as lost would have blamed a route that was moved into a mounted mux. A catch-all that is new in the same release is compared with the routes that are gone, as before.

**Cost.** One more match for each request of a version that has removed a route.

**Test.** `TestARouteThatACatchAllSwallowsIsStillAccountedFor`.
