# A test of transactions hung when one of its calls departed late

- **Found by:** a model that repeated the tests of `internal/agent/txn` on starved cores. It hung in the sixth run. An earlier run had been seen to use CPU for seven minutes, and no stacks were kept of that.
- **Cause:** The test's own. `TestAWriteThatReturnsAtOnceWaitsForNoOtherTransaction` started two calls side by side, of which the first waited for a lock until the second released it.
  A remote call departs only once its process's writes have arrived. So if the layout made only the second call remote, and that started late, it never ran, and the transaction was aborted after 3 s.
  The test then waited for ever for the lock's holder, while the shifting layout went on moving modules.
- **Wrong guesses:** A loop in the package, a retry of aborted transactions without end, and a simulated clock that ran on beside a deadlock.
- **Fix:** The first call takes only once the second is running. The holder is also released when the body fails, so such a failure is reported.
- **Test:** With the second call held back for 50 ms, the old form failed in 3 of 25 runs, and the new one in none.
