# A goroutine outside a transaction aborted it

Found by a model testing [the fix for answers after an unknown write](unknown-write-is-done-without-200.md), and never released. An Atomic handler left an
optional call running with `state.Outside`, as the manual advises, and every request was aborted.

That call was cancelled as the handler returned, and counted as unknown. What ends only with the return of a transaction's handler or method no longer
counts against a success. There is no cost.

Test: `TestWorkThatAHandlerLeavesRunning`.
