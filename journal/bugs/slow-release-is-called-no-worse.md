# A build that was 90 times slower was called no worse

- **Found by:** a model that used the product as a new user would.
- **How it showed:** The median went from under 1 ms to 91 ms, and `deploy` said "no worse than version 1".
- **Cause:** Every good verdict had those words, though it only meant that no sign had passed its limit. The limit on latency is 3 times the old mean plus 100 ms.
- **Fix:** A good verdict draws no conclusion. It gives both versions' requests, losses, rejections, redirects and mean latency, and the route that slowed most. The limits are unchanged.
- **Wrong guess:** The first version named the route whose mean had risen most. In one seed of three that was a route of 2 s with few requests, by chance, and it hid the route that
  had really slowed. It now names the route whose requests have lost most time in all.
- **Tests:** `TestAGoodVerdictSaysHowMuchSlowerARouteIs` and `TestAGoodVerdictCountsTheRequestsThatWereLost`. Both failed without the fix.
