# parallel-calls-lose-change

**Found by** a model testing what the manual admits. Two calls side by side in one transaction each debited a customer with `Get` and `Put`. All of 50 commits lacked a debit.

**Cause.** The store takes a transaction for one writer. The commit checked a read only against the committed revision, so a write by the same transaction was never a conflict.

**Fix.** Each function in a transaction remembers a digest of what each of its goroutines last saw of a record. Calls and their replies carry those digests. A `Put` or `Delete` after a read
replaces only that value, by a conditional write in the shard, so the rule holds between processes. Otherwise the transaction fails, with an error that names `Update`.
It is not `ErrAborted`, since a retry would fail in the same way. An `Update` is handed the present value, and is not restricted.

**Cost.** A SHA-256 of each record that a transaction reads or edits, and 32 bytes and the key in each later remote call. A goroutine other than its function's own walks its stack at each step.
A `Delete` after a read takes two trips, and a remote call now waits for a `Put` or `Delete` that follows a read.

**Test.** `TestLegsThatOverwriteEachOtherFailTheirTransaction`, `TestAWriteMayReplaceOnlyTheChangesOfItsOwnGoroutine`.

Three other rules were argued and dropped. Running calls in turn deadlocks those that talk to each other, and misses two goroutines of one function. So does remembering reads for each call only.
Revisions cannot stand for the value, since a write that rides with another never learns its own.

A value can still reach a `Put` by a way that the runtime cannot see, such as a channel between two methods.
