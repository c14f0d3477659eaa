# A 201, 204 or 303 was done after an ErrUnknown

Found by a model testing what the manual admits. A handler dropped the `ErrUnknown` of a `Put` that was never made, and its 201 reached the client as `done`.

The runtime guessed from the status whether the handler had dealt with the error. Now only `Succeed` says so: every other answer gives way to
`unknown`, also an empty one, a gRPC success, and one that was written before the error. A read without a key is exempt, as before.

The same rule covers a handler that gives up on a call by its own timer. Calls and writes on other goroutines are now listed, and one whose context
ends as the handler returns counts as unknown. Work on a detached context still leaves the answer `done`. The list costs each such call one
allocation and a lock. A first try also listed the calls of background work, which broke the allocation budgets for nothing.

Tests: `TestAnErrorGivesWayToAnUnknownOutcome` and `TestA200ThatLeavesAStepRunningIsUnknown`. Two tests of last messages left a write running on
the request's context and expected `done`. They now detach it.
