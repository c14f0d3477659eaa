# second-read-hides-lost-change

**Found by** a model testing the fixes since v0.7.0. Two calls side by side each made a `Get`, called a check that read the record too, and made a `Put`. All of 20 commits lacked a debit.

**Cause.** The first fix of [parallel calls](parallel-calls-lose-change.md) let a `Put` replace the value that its goroutine had seen last. The program may be using an earlier one.

**Fix.** The digests of values are gone. The rule is now about the order of accesses, and counts from a goroutine's first read.

**Cost.** A function that reads a record, has goroutines change it and reads it again must still use `Update`.

**Test.** `TestAWriteMayReplaceOnlyTheChangesOfItsOwnGoroutine`.
