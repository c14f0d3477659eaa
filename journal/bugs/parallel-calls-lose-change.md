# parallel-calls-lose-change

**Found by** a model testing what the manual admits. Two calls side by side in one transaction each debited a customer with `Get` and `Put`. All of 50 commits lacked a debit.

**Cause.** The store takes a transaction for one writer. The commit checked a read only against the committed revision, so a write by the same transaction was never a conflict.

**Fix.** Each function in a transaction lists what its goroutines do to each record, and when. A call is one entry, from its start to its return, and its reply says what it did.
The transaction fails if a goroutine's `Put` or `Delete` follows a read, and another goroutine may have written in between. The error names `Update`. It is not `ErrAborted`, since a retry would fail in the same way.

**Cost.** A byte for each key in a reply. A goroutine other than its function's own walks its stack at each step. Overlapping calls fail even if a lock of the program's own kept them apart.

**Test.** `TestLegsThatOverwriteEachOtherFailTheirTransaction`, `TestAWriteMayReplaceOnlyTheChangesOfItsOwnGoroutine`.

The first fix compared values, and [was broken twice](second-read-hides-lost-change.md). Running calls in turn was dropped unbuilt. It deadlocks those that talk to each other, and misses two goroutines of one function.

A value can still reach a `Put` by a way that the runtime cannot see, such as a module's memory between two calls that do not overlap.
