# Transactions and counters: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## Atomic routes

The transaction commits if the handler answers with a status below 400, and with no gRPC or Connect error, before its context has ended.
So nothing is written if a client without a key hangs up while the handler runs. These answers are not clearly a success or an error, and are `aborted`:

- An error status after the response has begun, or the status 101.
- A gRPC or Connect stream whose final status is missing, or has a compression other than gzip.
- No answer at all, from a handler to which a call or an operation has returned an error. To go on after such an error and commit, write a status.
- A GraphQL or JSON-RPC error in the body, under a status below 400, if the transaction has written. Give it a status of 400 or above for the client to see it,
  or call `placewell.Succeed` to commit all the same. The runtime must read the body for this, so the handler is offered no encoding but gzip.

The runtime knows no other way of putting an error in a body. For one of your own, give an error status or call `Fail`.

| The client gets | When | Written |
| --- | --- | --- |
| `done`, below 400 | The handler succeeded. | Everything |
| `done`, 400 or above | The handler answered with its own error, and what it had read still held. | Nothing |
| `aborted`, 409 | There was a conflict or a fault, or the time ran out. A new key may succeed. | Nothing |
| `aborted`, 500 | The handler called `Fail`, panicked, passed a limit, gave no clear answer, or reported a success after a part had failed. | Nothing |
| `unknown`, or no response | The outcome was lost on its way, or the store could not take it within 10 s. Retry with the same key. | Everything or nothing |

The answer to a request with an `Idempotency-Key` is stored by the write that commits, and it is told `aborted` only once the store has ended the transaction. So a retry gets either that answer or
`aborted`, for as long as answers are kept, and neither ever turns into another outcome. An `aborted` 500 may be a 409 on a retry.
If the gateway has died, the retry is told `running` for about 6 s first. Such a route has no `SettleToken`, since the commit settles its key.
The Go client returns `client.ErrAborted` for the 409. It takes no new key by itself, because the handler may have had effects outside the transaction.

The response is sent whole, once the transaction is decided. `Flush` on it does nothing, and `Hijack` fails.

## The outer context

The body must use the context that it is given, and hand that to any goroutine that works for it. The *outer context* is the one that `Atomically` was given, and any other
of the same handler, method or job. Work that uses it would miss the transaction, so three rules cover each call, operation and `Atomically` that does.

1. **In the body, and in every goroutine that descends from it, it gets an error,** even after the body has returned. Descent ends at a call. It is known by the profiler
   label `placewell_atomically`, which `pprof.Do` keeps only with the body's context.
2. **In any other goroutine, it first waits until the bodies that are open have returned.** A write or a call also waits for their commits, and gets
   `placewell.ErrRefused` if one of them fails, since it may have been meant as a part of that. Nothing waits for bodies that begin later.
3. **Once a body has failed, such a write or call is refused however late it comes.** The context still writes in the goroutine that got the error, and in that of the handler, method or job.
   So it does in the goroutines that the first starts afterwards, and that the second starts after its next call or operation.

So a body that waits for a pool's worker, which uses the outer context by mistake, runs out of time. It gets `ErrAborted` and the worker gets `placewell.ErrRefused`.
Both errors name the mistake, and nothing is written. The same happens if the body waits for a mutex that such a goroutine holds, or is too slow for another reason.
So if a body needs the result of a goroutine that you started earlier, wait for that before `Atomically`, or give the goroutine `state.Outside`.

`state.Outside(ctx)` says that work is independent, and frees it from these rules. If a job's workers run transactions of their own, have each call it once.
Otherwise they wait for each other, and one that fails gets the others refused.

## Unrelated contexts

A body, handler, method or task that runs in a transaction gets an error if it uses the context of another request or job.

**Once a module has taken part in a transaction, the context of its `open` function is refused** in that process, whichever goroutine uses it. So a pool's worker must be handed the
context of each piece of work. Only work that belongs to no request, such as a flusher's, may use `state.Outside` of that context. Refusals are logged, raise the notice `background_failing`, and count against a new release.
The rule spares `open` itself, and the goroutine that runs `Close`.

These contexts are not refused, and their work is independent, even if a body left it in memory for them:

- one from `state.Outside`;
- the own context of a handler, method, task, job or `Background` function that is in no transaction;
- such a context that a goroutine has kept with `context.WithoutCancel`.

So never start a pool with a context for all its work. Writing a program has a pool that is right.

## Operations inside a transaction

Each operation sees the transaction's earlier writes, whichever module made them. Nothing else sees those before the commit.

| Operation | Returns | Other transactions |
| --- | --- | --- |
| `Get` | The value | If one changes the record before this one commits, this one aborts. |
| `Update`, `Insert` | Once the record is locked, even after an error from `change` or `ErrExists` | They wait for this one to end. |
| `Put`, `Delete` | At once | They wait for this one to end. |
| `Take` | Once the amount is held, or with `ErrNotEnough` | They go on taking. |
| `TakeOrAbort`, `Give` | At once | They go on taking. |
| `Peek`, `Bounds` | A value that may be a moment old. `Peek` does not see the transaction's writes. | No effect |
| `Scan`, an index's `List` | An error | |
| `placewell.Settle` | An error, which fails the transaction. Call it after the commit, or from a task that is not `Atomic`. | |

An operation outside any transaction also waits for a locked record, unless it is a `Peek`. To break deadlocks, a transaction aborts once it has waited 50 ms for a lock,
if an older one has waited as long for it and its wait leads into a cycle. A take counts as waiting for each of the counter's other holders. For a second after a shard has found a cycle, it aborts such a transaction without looking for one.
Reads are checked at the commit, so a body that will abort may see values from different moments. Use `Update` for a record that you read in order to change it.
An `Update` that leaves its value alone still changes the record if it stores a field that the record lacked, or converts it or erases a field.

Calls and goroutines that run side by side in one transaction see each other's writes, and all their `Update`s count. **A `Put` or `Delete` fails the transaction if its record
was read and then changed before it, unless one goroutine did all three.** The runtime cannot see which value the write rests on, so a second read does not help: use `Update`.
An `Update` or `Insert` counts as a read too. There are two exceptions. A handler, method or body may replace a change that its own goroutine has made.
And its goroutines may take turns at reading and then writing a record that nothing else has read. Each stores the value that it gives, so that must follow from its own read.
All that a call does counts as work of the goroutine that makes it, for as long as the call runs.

The writes that return at once run side by side, and those that follow one another travel to each shard together. A process waits for them before it answers another process, and before the commit.
Before it calls another process it waits for them too, but a handler's first `Put` or `Delete` of a record without indexes runs beside the calls that follow it.
In a method that another process has called, and while a call to another process runs, each returns only once its shard has answered. Its error still comes later.
None waits for another transaction's lock. If one meets a lock, and a call that runs beside it in another process uses the same key, the transaction aborts, unless it has used that key only for `TakeOrAbort`.
`state.Flush(ctx)` waits for them too, and returns the first error of those that its caller has made, itself or through calls.
