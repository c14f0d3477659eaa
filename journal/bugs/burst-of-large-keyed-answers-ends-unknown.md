# A burst of large keyed answers ends as unknown (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With no fault, 377 of 2,000 requests were neither done nor refused.
- **Cause:** `Ledger.Settle` gives up after 10 s, though the store is only busy. An answer counts against the route's quota only once it exists, so the whole burst is admitted. The test shows the first of these.
- **Test:** `TestAnAnswerIsStoredAfterABacklogThatEndsWithinItsClaim` is expected to fail.
