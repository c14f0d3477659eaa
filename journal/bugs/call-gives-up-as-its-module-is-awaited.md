# A call gave up just as its module began to be awaited

- **Found by:** `TestAFaultTakesEveryReplicaOfAModule`.
- **How it showed:** Two calls were refused, naming no machine, at the instant at which a replacement began to start.
- **Cause:** The router decided whether to go on from the table that it had read before its last sleep.
- **Fix:** It reads the table again before it gives up. On a very busy host two more calls then failed as the replacement was being dialled, since their process had never had the orders between. So the wait also begins again when a new replica is listed.
- **Cost:** None.
- **Test:** `TestACallWhoseWaitIsEndingHearsThatItsModuleIsAwaited` and `TestTheWaitBeginsAgainWithANewReplica`.
