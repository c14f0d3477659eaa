# chain-of-waits-counts-as-deadlock

**Found by** a model testing situations from public bug reports. The oldest transaction waited for a second, which waited for a third. The second was aborted after 50 ms, though there was no cycle. Nothing was written.

**Cause.** No server sees the whole graph of waits. So a transaction is aborted if it waits, and an older one has waited for it. Every cycle has such a member, and so do some chains.

**A first attempt.** An exact rule was built, and taken back. Each waiter had its key noted in its pending row, and its server followed those notes and aborted only the youngest on a cycle.
It passed the tests. But under contention fewer transactions committed, and some now failed at the limit of 3 s for a lock, which none had before. Presumably the old rule's aborts also break up long queues.

These are commits in 8 s on two shards, with records locked in random order. The host was busy, so they are rough.

| Clients, records, locks each | Old rule | Exact rule, two runs | Its failures at 3 s |
| --- | --- | --- | --- |
| 16, 8, 2 | 639 | 44, 390 | 10, 0 |
| 64, 8, 2 | 475 | 99, 303 | 97, 0 |
| 64, 30, 3 | 412 | 133, 157 | 31, 22 |
| 200, 100, 2 | 5,252 | 1,125, 1,273 | 46, 14 |

**Fix.** The old rule now only names suspects. One is aborted if the noted waits lead from its key into a cycle, or over 64 keys. That alone also lost most commits where deadlocks are common.
So for a second after a server has found a cycle, it aborts every suspect, as before.

These are commits in 4 s of simulated time, on the store in memory, with 2 ms after each lock. Each is one run.

| Clients, records, locks each | Old rule | Only into a cycle | With the second after one |
| --- | --- | --- | --- |
| 16, 8, 2 | 250 | 185 | 268 |
| 64, 8, 2 | 114 | 55 | 71 |
| 64, 30, 3 | 140 | 51 | 131 |
| 100, 50, 2 | 1,548 | 371 | 1,399 |

**Cost.** A pending row of format 4 may name a key. The first deadlock takes a few more trips to break. A chain is still broken just after a real deadlock, and at a shard of the older format.

**Test.** `TestAChainOfWaitsIsNoDeadlock`, which was an expected failure, and `TestACycleOfWaitsIsBrokenAtOnce`. Both passed 20 runs with the race detector.

**Expected failure.** `TestAChainOfWaitsIsNoDeadlockJustAfterARealOne` shows that a chain is broken just after a real deadlock. It did so in 20 of 20 runs with the race detector, beside a CPU load.

## A second attempt, taken back

In the second after a deadlock, a server still searched for a cycle before each abort, but began after 10 ms in place of 50. The store in memory then committed 0.7 to 2.7 times as much as before.
A real cluster did worse where most clients met, and transactions again reached the limit of 3 s. That costs more than the needless abort does. Beginning after 4 ms did not mend it.

These are commits in 8 s on one shard, with both builds running side by side on a very busy host.

| Clients, records, locks each | Present rule, two runs | Always searching, two runs | Its failures at 3 s |
| --- | --- | --- | --- |
| 16, 8, 2 | 234, 293 | 476, 421 | 0, 0 |
| 64, 30, 3 | 159, 184 | 96, 130 | 0, 0 |
| 100, 50, 2 | 993, 827 | 804, 593 | 0, 0 |
| 200, 100, 2 | 2,247, 1,666 | 956, 732 | 3, 5 |
