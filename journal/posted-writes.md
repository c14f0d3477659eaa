# What a plain keyed route can save

**The problem.** A plain booking waits for 9 round trips and four syncs: the client's one, its claim, its own `Put`, two calls, the sailing's `Update`, and its answer. The goal was three quarters of its p99
with the program unchanged, and half with its modules declared `Contained`. **Neither is built, and both are missed.** The same program waits for 6 and two syncs if its route is [`Atomic`](deferred-writes.md).

## Within today's defaults

A write that has returned is durable, no handler starts before its claim, and `done` means that a retry gets the same answer. Those three rules put the four writes in series, so only each write can get shorter.

| Idea | Bound | Why not |
| --- | --- | --- |
| Store the answer after the reply | 1 round trip and a sync | After a crash, `done` would turn into `unknown` |
| Start the handler beside its claim | 1.5 round trips | It could run twice |
| Write to a majority at once, as in CURP | 2 round trips | [Its prototype](follower-receipts.md) was the worst of all in the tail at peak, and it needs a recovery from witnesses |
| Send every append to both followers | A stall of up to 10 ms | [Measured](write-latency.md#what-lost): 17% more CPU, and slower. The leader already answers if the spare follower is first |
| Shorter waits for a batch | 0.2 ms a write | [Measured](write-latency.md): no pacing at all gained nothing more |
| A right first guess for every `Update` | 1 round trip, for 7% of bookings and for 27% just after a cut | It would need blue's caches in green. It is the only one that breaks no rule, and [was judged too dear](pipelined-updates.md#not-built-a-warm-start-for-green) |

A plain route already has the pattern of the floor's design `overlap`. With three calls, that took 103 ms at a round trip of 9.6 ms, `atomic` 88 and `deferred` 72, in [one short run](deferred-writes.md#what-it-gained).
So even with every write hidden, the pattern allows 0.7 of the median, and not half.

## Posted writes for contained modules

The design, for whoever builds it:

1. In a `Contained` module, a `Put`, `Delete`, `Give` or `Send` outside a transaction is sent at once, and returns. The request keeps a list of those that are under way.
2. A later write, a call to a module that is not contained, and the first byte of the answer each wait for that list. So does a read of one of its keys.
3. A remote call to a contained module names the list. Its method waits for it only if it reaches one of those steps, and then asks the caller over the call's stream.
4. If a posted write fails, the request is `unknown`, and nothing that waited for it goes on.

That hides the booking's own `Put` behind its calls: 7.5 round trips and three syncs, which is the floor's design `atomic`. An `Update` returns a value, so hiding the sailing's needs more: a lease on the key that the store
fences, under which the owner may answer from its cache. That would give the floor's `deferred`, and no less.

The dangers, each of which needs a rule and a test:

- **A mutex no longer orders writes.** One request puts a record under a mutex and unlocks it. The next locks it and reads the old record. So each process must make every read and write of a key wait for the posted
  writes of *other* requests, and a signal that crosses processes defeats even that. `Contained` says nothing of this, so programs that have declared it for copies of requests would break without a sign.
- **Memory may get ahead of the store.** `Contained` says that uncommitted work leaves nothing in memory. But today a `Put` that has returned *is* committed, so a module may cache the value and still be declared truthfully.
- **The gate must cover every way out:** streams, hijacked connections, `state.Outside`, goroutines that outlast the handler, and `Settle`.
- **Two posted writes on two shards can land in either order,** and so can a backup's instant fall between them. That is why the second must wait, and why a handler with several writes gains only one.
- **The fenced lease must end at a cut, a slot's move and a change of owner,** and an answer computed from a lost write must never leave. Every later update of the key rests on it, so one lost write fails a whole chain of requests.

The first two change what the declaration means. And the whole gain is less than a program gets today by adding `Atomic()` to the route and keeping its quantity in a counter, which also makes it all or nothing. So we advise that instead.
