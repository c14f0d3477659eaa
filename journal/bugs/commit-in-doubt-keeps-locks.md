# A caller that left during its commit kept its locks

This bug was on the main branch for about an hour, and in no release. v0.8.0 had fixed the same fault in the ordinary commit.

**What happened.** A client hung up while `Atomically` sent a commit that checked its reads. The step was cut short, and no abort followed. The transaction's records stayed locked until its 5 s were up,
so 3 of 200 later requests waited 3 s and failed. The reproduction of the earlier bug found it.

**The cause.** `Txn.Finish` gave up only a transaction that it knew to have failed. I had narrowed that to save one write after a late receipt.

**The fix.** It tries to abort unless the shard has said that the transaction has ended. That is safe, since a staged commit cannot be aborted. `TestACallerThatLeavesDuringItsCommitFreesItsLocks` fails without it.
