# settle-outlives-aborted-transaction

**Found by** a model testing situations from public bug reports. A sweeper called `Settle` in a transaction that then aborted, and the client's retry was told 201 for a booking that did not exist.

**Cause.** `Settle` wrote at once, and made none of the checks that a table's write makes. So a former run of a job could settle a key too.

**Fix.** In a transaction it gives an error, and fails the transaction. It follows the rules for the outer context, and its write names its job's run.
It cannot wait for the commit, since it reports at once whether the key was settled.

**Cost.** A transaction or an Atomic task that settles must do so after its commit, or send a task that does.

**Test.** `TestARejectedWriteFailsItsTransaction`, `TestAJobsFormerRunCannotSettleAKey`.
