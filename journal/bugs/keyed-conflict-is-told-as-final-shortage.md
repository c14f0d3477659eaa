# A keyed request's conflict is told as a final shortage

- **Found by:** a tester, which is a model, with no fault. A request read that a dish needs 5, another transaction lowered both that and the stock to 1, and the request was told
  `aborted` with 500 and "there is less than 5". That answer was stored. The stock covered the need in every serial order, and without a key the request got the retryable 409.
- **Cause:** The commit was written twice. The process checked a failure's reads before it reported the failure, and the gateway did not, whether it had met the shortage itself or been told of it.
- **Fix:** `kv.Txn.End` is now the only commit. It finishes, has the missing deferred writes made, and checks the reads whether the transaction then stands or fails. The gateway and the process give it only the three steps that differ.
  A take that falls short at the gateway is a read, as it is in a process.
- **The same mistake elsewhere:** `Fail`, a panic and an unclear answer were final without any check, with a key or without. A handler that fails on reads that never held together has met a conflict, and is now told 409.
  The gateway also told 500 when it had failed to store that answer, so that the retry got the claim's 409.
- **Cost:** A request that fails after reads waits for the store once more.
- **Tests:** the four endings "after a conflict" of `TestAnAtomicRouteCommitsOnlyASuccessAndRunsOnce`, and `TestAShortageThatHasEndedByTheCommitIsAConflict`.
