# client-that-leaves-keeps-locks

**Found by** a model testing a record of requests against the promises. After a hang-up during a commit, the transaction's records stayed locked for seconds, and others failed.

**Cause.** The abort was sent with the context that had just ended.

**Fix.** `Txn.GiveUp` sends it with a context of its own, for both of the places that give a transaction up.
That alone left 3 of 132 locked. A deciding step that is cancelled may never arrive, so the abort follows that too.

**Cost.** A failed commit may take a second longer to return while its shard is down.

**Test.** `TestACommitWhoseContextHasEndedFreesItsLocks`.
