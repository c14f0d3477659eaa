# rejected-write-commits-the-rest

**Found by** a model testing situations from public bug reports. After a write with a long key, a far date, a large task or a negative amount, `Flush` returned nil and the rest committed.

**Cause.** Those checks came before the write reached its transaction, which never heard of it.

**Fix.** Every write passes its error to the transaction of its context as it returns, whatever the cause. Only the answers `ErrExists`, an error from `change` and the shortage of a `Take` leave it able to commit.
A write that returns at once, and is refused for using the wrong context, fails the transaction of its goroutine.

**Cost.** A program cannot go on after such a write and commit.

**Test.** `TestARejectedWriteFailsItsTransaction`, `TestAPutThatIsRefusedForItsContextFailsTheBody`.
