# worker-write-outlives-abort

**Found by** a model testing what the manual admits. A charge stayed after its transaction had failed, in three ways: a pool's worker used the outer context, or a body or an Atomic route used that of `open`.

**Cause.** A step on the outer context waited for the body, and then went on however that had ended. A context of any other origin was never checked, and only bodies marked their goroutines.

**Fix.** A write or call on the outer context waits for the decision, and is refused unless that is a commit. Every handler, method, task and body in a transaction marks its goroutine, and is refused any context
that is neither its transaction's nor from `state.Outside`. Goroutines that it starts are refused the context of `open` until it returns.

**Cost.** Workers that share a context without `state.Outside` are refused when a transaction beside them fails. Each function in a transaction sets a profiler label.

**Test.** `TestAWorkersWriteOnTheOuterContextFollowsOnlyACommit`, `TestNoFunctionInATransactionCanUseTheContextOfOpen`, `TestOnlyAPoolsWorkerMayUseAnotherRequestsContext`.

## What no rule can catch

In each row the runtime sees the same steps, from the same goroutines, with the same contexts. `TestALateWorkerCannotWriteForAFailedBody` shows the first, and is expected to fail.

| A correct program | The mistake |
| --- | --- |
| After `Atomically` has failed, the handler has a pool's worker record that with the request's context. | The body handed the worker a charge, and the pool got to it only after the failure. |
| A module's flusher writes with the context of `open` while some transaction runs. | The body asked the flusher for that write. |
| A pool starts a worker from whichever goroutine needs one, and the worker goes on to serve another request. | The body started a goroutine with another request's context. |
