# A failing replica kept its traffic

- **Found by:** a model testing the last release.
- **How it showed:** One replica of four failed every call at once, and kept its share of them.
- **Cause:** Only calls that did not finish counted against a replica.
- **Fix:** The detector of stalled calls [counts errors too](../stalled-calls.md#calls-that-all-fail), and diverts a method's calls if other replicas do well.
- **Cost:** One call in 5 s for each route still goes to that replica, and fails. In the case, 2 of 2,002 requests did.
- **Test:** `TestReplicaThatFailsEveryCallLosesItsTrafficUntilItIsWell` and `TestAFailingReplicaFailsOnlyItsProbes`. They came in one large commit with the fix,
  and were not run without it.
