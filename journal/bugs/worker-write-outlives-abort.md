# worker-write-outlives-abort

**Found by** a model testing what the manual admits. A charge stayed after its transaction had failed, in three ways: a pool's worker used the outer context, or a body or an Atomic route used that of `open`.

**Cause.** A step on the outer context waited for the body, and then went on however that had ended. A context of any other origin was never checked, and only bodies marked their goroutines.

**Fix.** A write or call on the outer context waits for the decision, and is refused unless that is a commit. Every handler, method, task and body in a transaction marks its goroutine, and is refused any context
that is neither its transaction's nor from `state.Outside`. Goroutines that it starts are refused the context of `open` until it returns.

**Cost.** Workers that share a context without `state.Outside` are refused when a transaction beside them fails. Each function in a transaction sets a profiler label.

**Test.** `TestAWorkersWriteOnTheOuterContextFollowsOnlyACommit`, `TestNoFunctionInATransactionCanUseTheContextOfOpen`, `TestOnlyAPoolsWorkerMayUseAnotherRequestsContext`.

## Late workers, and workers with the context of open

The first fix left two ways open, since each looks just like a correct program. Both are now refused, and the correct program must say `state.Outside`.

- A failed body stays with its outer context. Only a goroutine that is known to be past the failure may write with that: the caller of `Atomically`, the context's own function, and those that inherit their profiler label.
- A module that has run a function in a transaction is refused the context of `open`, for reads too, since a commit would not check them.

**Cost.** A flusher in such a module fails until it is given `state.Outside`, and it fails only from the module's first transaction on. Workers that share a job's context stay refused after one of them has failed.
A frame has 8 more bytes.

**Not taken.** Refusing the context of `open` in every module would break programs that have no transaction. Refusing a late worker after a commit would only ensure that its part is missing.
Goroutines' numbers cannot say which was started after a failure, since each processor hands out its own batch.

**Test.** `TestALateWorkerCannotWriteForAFailedBody` and `TestTheContextOfOpenIsRefusedOnceItsModuleIsInATransaction` were seen to fail. They and the rest of their file passed 20 runs with the race detector under load.

## Where a transaction ends

In each row the runtime sees the same steps, from the same goroutines, with the same contexts. The writer uses the context that the runtime gave to its own running function.
To refuse that, the runtime would have to refuse every write that is in no transaction.

| A correct program | The mistake |
| --- | --- |
| A job, a `Background` function or another handler writes with its own context. | A body left that write for it in a channel. |
| A function writes after its `Atomically` has failed. | The body left a closure in a variable, and the function ran it. |
