# methods-goroutine-fails-callers-put

**Found by** a model testing the fixes since v0.7.0. A handler read a record, made one call, and wrote the call's result. It failed if the method had made its `Update`s on goroutines.

**Cause.** The first fix of [parallel calls](parallel-calls-lose-change.md) reported to a caller only what the method's own goroutine had seen.

**Fix.** All that a call has done counts as its caller's.

**Cost.** None.

**Test.** `TestAWriteMayReplaceOnlyTheChangesOfItsOwnGoroutine`.
