# A handler that gave up on a transaction was done

Found by a model testing [the fix for answers after an unknown write](unknown-write-is-done-without-200.md). A handler left a `state.Atomically`
running, or flushed a 204 while a call ran, and the client was told `done` for a record that was never written.

A transaction was not listed between its steps, and a flush let a whole answer go before the handler's return cancelled the call. The transaction is
now one step. Such a flush waits for the return, unless the handler has called `Succeed`. A hijacked connection is still the handler's own.

Test: `TestWorkThatAHandlerLeavesRunning`.
