# A keyed request that had run was told `refused`

- **Found by:** a model running the outside checker while it paused nodes for longer than their leases.
- **How it showed:** The client was told "this attempt ran nothing". Its retry under the same key would have had the stored answer.
- **Cause:** A process may [store its answer](../overlapped-claims.md) and then fail to reply. The gateway finds that answer, and gives it as a replay. Without a lease it refused every replay, which is true only of another attempt's answer.
  At first that took a broken connection and a lapsed lease within the route's timeout. [The fix before this one](paused-gateway-hides-stored-answer.md) let a long pause alone do it, which is how it was seen.
- **Fix:** A request stays marked as forwarded if the record is its own, and is then told `unknown`.
  That includes a record that the program has settled meanwhile, which a second model found the first fix to miss (`TestAnAttemptKnowsItsRecordAfterTheProgramHasSettledIt`).
- **Test:** `TestARequestThatRanIsNotRefusedWhenItsReplyAndTheLeaseAreLost`, which also fails on the code before both fixes.
