# slow-update-starves-among-transactions

**Found by** a model reviewing changed tests. `TestAnUpdateGetsItsTurnAmongTransactions` had failed 8 times of 8 on one core, and had been moved into simulated time.

**Cause.** The test was right. An update that loses to a transaction gets the key for 25 ms, and one that always needs longer never wins.

**Fix.** An update that comes back too late gets twice as long, up to a second. The test in real time is back, unchanged.

**Cost.** Transactions wait that long for such an update.

**Test.** `TestASlowUpdateGetsItsTurnAmongTransactions`.
