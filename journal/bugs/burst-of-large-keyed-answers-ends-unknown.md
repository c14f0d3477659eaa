# A burst of large keyed answers ended as unknown

- **Found by:** a tester, which is a model.
- **How it showed:** With no fault, 377 of 2,000 requests were neither done nor refused.
- **Cause:** `Ledger.Settle` gave up after 10 s, though the store was only busy. All the answers were sent at once, so they shared the link and were all late.
- **Fix:** A client has 8 MiB of large values under way at a shard, and the rest wait in order. An answer waits as long as its claim may stand, unless the store fails. New keys on that shard are refused meanwhile.
- **What is left:** A request's bytes are known only once it has run. So a burst that comes before any answer is admitted whole, and its gateway holds all the answers. Those that the store cannot take in the route's `Timeout` plus 10 s still end as `unknown`.
- **Tests:** `TestAnAnswerIsStoredAfterABacklogThatEndsWithinItsClaim`, `TestABusyStoreRefusesAClaimButNeverAnAnswer` and `TestLargeWritesWaitInTheirClientAndHoldUpNoSmallOne`.
