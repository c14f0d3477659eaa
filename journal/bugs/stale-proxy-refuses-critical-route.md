# HAProxy refused one unknown route for another's overload

- **Found by:** a tester, which is a model.
- **How it showed:** `placewell haproxy` was down during a deploy that added two routes. A crowd on one had HAProxy refuse most requests of the other, which was critical.
- **Cause:** All requests that match no rule share one route's counters. A mark for a caller that the rules had not named also fell on the whole route.
- **Fix:** HAProxy refuses nothing for overload unless a rule has matched, and throttles a route only for a route's mark.
- **Cost:** A flood on such a route reaches the gateways, which refuse it themselves.
- **Still so:** While the command is down, a new route that an old, wider pattern matches is counted with that pattern.
- **Test:** `TestRequestsThatMatchNoRuleAreNotRefusedForEachOther`, which fails without the fix.
