# A 200 could report a call that had just been cancelled, and be done

Found by a model, by reading. A GraphQL server runs its resolvers on another goroutine, and answers with an error as soon as its context ends. The
call's own goroutine had not yet noted its `ErrUnknown`, so the outcome was `done` or `unknown` by a race, and the write could land afterwards.

A request now lists the calls and writes whose contexts the program may end, and one that has outlasted its context counts as unknown from that
instant. A call that is running with a live context still leaves a 200 `done`: the runtime has reported no error, and that is how background work
looks. A handler that gives up by a timer of its own, without ending the call's context, must call `Fail`.

Test: `TestA200AfterAStepWasCancelledIsUnknown`.
