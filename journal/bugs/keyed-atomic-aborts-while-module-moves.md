# A keyed request was aborted for its wait for a moving module

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** While the only replica of a module moved, 8 of 24 keyed requests to its `Atomic` route were aborted, with no fault or conflict.
- **Cause:** The claim on the key begins the transaction, and the gateway waited for a replica only after that.
- **Fix:** Such a request gives up its claim instead of waiting, waits for the replica, and claims the key again. A replay still needs no replica.
- **Not taken:** Looking for a replica before the claim would miss one that leaves just after.
- **Cost:** Two more writes for each request that waits. Its retry waits beside it, and is not told that it is running.
- **Test:** `TestAWaitForAMovingModuleCostsAKeyedTransactionNothing`.
