# A scan's waits for locks added up

- **Found by:** a model checking a record of requests. A request that scanned a whole table hit its timeout of 6 s during `shard form`, with no fault.
- **A wrong guess:** That the move held the scan up. With no locks, the slowest of 166 scans of 3,000 records through a `shard add` took 0.3 s.
- **Cause:** The record shows that plain `Get`s of that table waited up to 3 s for locks just then. A scan waits for each locked record as it gets to it, and the later ones are locked anew meanwhile.
  With no move, and 16 records that transactions kept locking for up to 2 s each, a scan took 11.7 s. It returned no error.
- **Fix:** After one wait of 0.1 s, the shard reads the record as it is, and then asks whether the lock's transaction is still pending. If so, that value is the current one. Only a program's own scans ask for this, since sweeps and fills must see an earlier version's late write.
- **Test:** `TestAScansWaitsForLocksDoNotAddUp`, which was an expected failure, and `TestAScanPassesTheLocksOfPendingTransactionsOnlyIfItAsksTo` on real servers.
