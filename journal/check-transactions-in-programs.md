# A check of transactions in programs and gateways

A model that wrote none of the code read it and tried it. All of this is model-labelled, and the host was shared.

## Found
- [An Atomic route's answer could disagree with what it wrote.](bugs/atomic-answer-disagrees-with-commit.md)
- [A body that failed kept the writes that it made with the outer context.](bugs/nested-body-writes-with-outer-context.md)
- Still so, and now in the manual: a goroutine that a body starts can use the outer context with no error.
- Still so, and now in the manual: an `aborted` 500 was a 409 on its retry, once in 2,263. The gateway cannot store the reason once another has aborted the transaction.

## Held, on real processes
- A freight program made 7,302 keyed bookings through a rollout with a schema conversion and a rollback. It had parallel and cancelled calls to an isolated
  module, panics, redirects, failing nested bodies, `CallerHeader`, `KeepFor` and a job's transactions. Each body ran once, each retry agreed with the store, and the sums were exact.
  An earlier run was 37 debits short. Its parallel calls could each `Get` and `Put` the same record, which is the program's own race. The manual now warns of it.
- The limits on keys, bytes, time and the response, with and without a key.
- An Atomic build is not deployed while a node runs v0.6.0, and serves once all is upgraded. Managers of v0.6.0 give a misleading reason: that it "declares other modules".
- The three booking cases pass against examples/settle.

Not tried: real gRPC and Connect libraries (the tests write their bytes), a shard's loss of writes, `go run .`, and new nodes beside a store of v0.6.0.

## Changed tests
`TestBadFilesNameTheCause` is as strict as before. `TestDecisionsArePure` exempts one more file here, which is new. The former example's tests moved unchanged.
