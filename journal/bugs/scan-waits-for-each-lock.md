# Open: a scan's waits for locks add up

- **Found by:** a model checking a record of requests. A request that scanned a whole table hit its timeout of 6 s during `shard form`, with no fault.
- **A wrong guess:** That the move held the scan up. With no locks, the slowest of 166 scans of 3,000 records through a `shard add` took 0.3 s.
- **Cause:** The record shows that plain `Get`s of that table waited up to 3 s for locks just then. A scan waits for each locked record as it gets to it, and the later ones are locked anew meanwhile.
  With no move, and 16 records that transactions kept locking for up to 2 s each, a scan took 11.7 s. It returned no error.
- **Not tried:** A scan could return a record as it is, once it has heard that the lock's transaction is still pending. Sweeps and fills read the same pages and must wait, so that needs a change of the protocol.
- **Test:** `TestAScansWaitsForLocksDoNotAddUp` is an expected failure, and showed it in 20 of 20 runs with the race detector under load.
