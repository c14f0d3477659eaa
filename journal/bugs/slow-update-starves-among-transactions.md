# slow-update-starves-among-transactions

**Found by** a model reviewing changed tests. `TestAnUpdateGetsItsTurnAmongTransactions` had failed 8 times of 8 on one core, and had been moved into simulated time.

**Cause.** An update that loses to a transaction gets the key for 25 ms, and one that always needs longer never wins.

**Fix.** An update that comes back too late gets twice as long, up to a second.

**Cost.** Transactions wait that long for such an update.

**Test.** `TestASlowUpdateGetsItsTurnAmongTransactions`, whose update takes 150 ms of simulated time between tries.

The old test in real time was put back with the fix, and timed out on a busy host. It begins afresh after every second try, which no real update does, so its turn never grows beyond 50 ms.
With a pause of 60 ms added, it failed in the same way, while a copy that kept trying passed. Its verdict depends on the host's speed, so it was taken out again.
