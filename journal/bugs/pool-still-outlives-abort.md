# A pool's write still outlived an abort

- **Found by:** a model testing [the rules for workers](worker-write-outlives-abort.md). All of 20 charges stayed, in each of two shapes.
- **Cause:** A transaction that began with `state.Outside` of the context of `open` did not count for its module. And a pool may keep the context of a request that has ended.
- **Fix:** The first now counts.
- **Not fixed:** In the second, two histories are alike. A request's goroutine writes its receipt with `context.WithoutCancel` while another request's body fails. Or a pool that has kept that context writes for the body. A limit on the context's age would only narrow this, and a demand for `state.Outside` would refuse all detached work.
- **Test:** `TestTheContextOfOpenIsRefusedOnceItsModuleIsInATransaction` was seen to fail, and passed 20 runs with the race detector on a loaded host. The second shape is now [a contract](../transaction-contract.md), which `TestAnOperationBelongsToTheTransactionOfItsContext` tests.

## Why the second is not fixed

**The demand for `state.Outside` was tried.** A module that had taken part in a transaction was refused the plain context of any ended request, and that of any job or `Background` function. No charge of the finder's script then stayed.
But 40 of 40 correct receipts were refused, after their clients had been told 200. They were written just as the manual advises, and the refusals begin only with a process's first transaction.
So the rule loses the work of correct programs, to catch one that the manual of v0.7.0 forbids.

**It was not enough either.** The expected failure still failed, since its pool has a context of another module than the body's. A handler that works for others with its own context is not covered either.
Only a demand for `state.Outside` on every write that is in no transaction would cover them all.

**No narrower rule is sound.** The work passes through memory, so all that the runtime sees is a write with one context while, or at any time after, a body with another has failed.
Under load every receipt and every job's write is such a write. Refusing only those would pass a program's tests, and then lose its receipts in production.
Making the write wait for the module's open bodies would catch only a body that waits for its worker, and would stall a flusher that shares a mutex with a body.
