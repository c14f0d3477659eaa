# chain-of-waits-counts-as-deadlock

**Found by** a model testing situations from public bug reports. The oldest transaction waited for a second, which waited for a third. The second was aborted after 50 ms, though there was no cycle. Nothing was written.

**Cause.** No server sees the whole graph of waits. So a transaction is aborted if it waits, and an older one has waited for it. Every cycle has such a member, and so do some chains.

**Open.** An exact rule needs each waiter to publish what it waits for, and servers to follow that between shards. That adds work for every waiter at a key that is already overloaded. It was designed and not built.
The manual and the error now give the real rule.

**Test.** `TestAChainOfWaitsIsNoDeadlock`, which is expected to fail.
