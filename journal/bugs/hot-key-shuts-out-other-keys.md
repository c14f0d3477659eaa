# A hot key shut out the other keys of its route

- **Found by:** a tester, which is a model.
- **How it showed:** Beside 70 requests a second for a record that takes 50, three quarters of ten a second for other records were refused.
- **Cause:** The route's common line was limited first, and kept the queue too short for `hotspots.observe` to suspect the key.
- **Fix:** While requests wait in the common line, it counts for each frequent trait how many requests met under a quarter of the line's queue. A trait gets a line of its own if the requests without it do so twice as often, by five standard deviations. Its waiters move with it, or the common line would start them all at once.
- **Wrong guess:** That passed the case, but at six times the key's capacity too few other requests got through to be counted. So up to a quarter of the turns now go to requests that lack a trait which most have.
- **What remains:** [Several gateways find the key late](hot-key-is-found-late-by-several-gateways.md).
- **Cost:** While a route has waiters and the cores are not saturated, each of its requests has its headers and first KiB hashed.
- **Test:** `TestAHotKeyThatIsMostOfItsRouteShutsOutNoOther` and `TestACrowdForAFewKeysShutsOutNoOther`.
