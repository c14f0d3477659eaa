# The local call

**Problem.** A call inside one process must read the lease against a clock that runs through suspend, be counted for its edge, hold its
replica open, give the method a context of its own, and allocate nothing. The aim was 25 to 30 ns, to be safely under half of Service
Weaver's 100 ns. The first version took 37 to 40 ns, and it now takes about **31**, or up to twice that beside a busy sibling thread.

The time-stamp counter and the goroutine's address, which needed assembly, were [removed](pruning.md) in v0.5.0 and then [brought back](process-cost.md#the-local-call).

Figures are from a 32-core AMD EPYC virtual machine (Zen 5) on a shared host, unless they say otherwise. The first four sections are about
the first version, with a load average of 25 to 100.

## The clock

| `go test -bench . ./internal/base/clock` | ns | The whole call with it |
| --- | --- | --- |
| `CLOCK_BOOTTIME` by system call (249 as a raw one) | 293 | 305 |
| Go's monotonic clock, through the vDSO | 26.5 | 59 |
| the time-stamp counter, and a cached reading | 10.7 | 37 |

The first guess was the monotonic clock plus an offset. That alone is the whole budget, and it stops in a suspend. But a lease check needs
no time, only "not yet". `clock.Before` reads the counter, and if the last true reading is under 2^18 ticks (0.1 ms) old and the deadline
over 10 ms after it, the answer is yes. Otherwise it makes the system call. The counter runs through SIGSTOP, which is tested. For suspend
the argument is that a kernel takes far longer than 0.1 ms to freeze and thaw processes; that was **not tested**. Where the kernel
does not trust the counter, and on other processors, the monotonic clock counts the window, and a call costs the 59 ns above.

`clock.Now` stays a system call, since the cut needs it exact in both directions and reads it a few times a request.

## Where the rest goes

Each row removes one thing from the call, which makes it wrong; the best and the median of 7 runs.

| | best | median |
| --- | --- | --- |
| as it is | 37.4 | 40.5 |
| without counting the edge (one atomic add) | 33.9 | 36.3 |
| without the lease check | 34.3 | 35.3 |
| without holding the replica (two atomic adds) | 29.8 | 31.7 |

Two ways to drop an atomic were weighed and not built. The edge's count could double as the replica's, with a drain that polls every edge
into a module: at most 4 ns, or 0.1 µs of a 30-call booking. Or a request could hold all of a process's replicas once: at most 8 ns, but
then one long stream would stop every module in the process from moving.

## A context without an allocation

The method's context must say which method is running, to name the next edge, and may be kept after the call, so it cannot be pooled.
Each request allocates one array with a 24-byte frame for every method that its route has reached in this process, and a call passes a
pointer into it. So the allocation is made once a request, not once a call. A method that a route reaches for the first time allocates its own.

Frames are shared and immutable, so they cannot count a caller's calls in flight. Overlap is measured only on the sampled runs, which have
private frames. That also saves two atomics a call.

## Wrapped contexts

| The caller's context | first version | now |
| --- | --- | --- |
| has values added | 73 ns | 69 ns |
| has new metadata | 1,657 ns, 7 allocations | 290 ns, 2 |
| has its own deadline or cancellation | 2,283 ns | 2,500 ns, 11 allocations (the same code) |

New metadata used to make a new cancellable context; now it shares the outer one. The last row runs the method on another goroutine, so
that a caller with a 50 ms timeout is back in 50 ms even if the method ignores its context, as it would be from another process. That is 60
times the plain call, and timeout middleware makes it common for a handler's own calls. It was kept because a timeout that works only
after the planner has moved a module is the kind of bug that this runtime promises not to have.

## Why one machine took twice as long

The benchmark had 44 ns on one machine and 93 on another, while Weaver had 106 and 125.

**Wrong guess: the clock.** With the time-stamp counter switched off, a call took 68 to 75 ns against 41 to 48, and a machine that prefers
`kvm-clock` would have done that. So the counter is now used wherever the kernel lists it. But when a machine gave 93 ns again, its clock was
`tsc`, and forcing the counter on changed nothing.

[This patch](patches/local-call-parts.patch) times the call and some ingredients in turns of a millisecond, and orders the turns by the call's
time. On the slow machine, a Zen 3, the fastest and the slowest fifth of one run were, in ns:

| | the call | lease check | an atomic | `time.Now` | a chain of dependent steps | independent steps | 8 nested calls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fastest | 53 | 11.2 | 2.8 | 57 | 10.2 | 24 | 16 |
| slowest | 106 | 15.4 | 3.8 | 65 | 10.8 | 56 | 26 |

The same machine has both speeds, from one moment to the next. Dependent steps do not slow down, so it is not the frequency; independent ones
halve. That is what another guest on the core's second thread would do, though a guest cannot see that. Weaver's call is largely two readings
of the clock, which wait rather than compute, so it loses a fifth. Ours was a long run of short instructions, and loses half. The cure is fewer
instructions, more than fewer atomics.

| step | what it showed |
| --- | --- |
| Move all that needs no type out of the generic functions | They are compiled in the caller's package, where not even a one-line method of ours was inlined |
| One `defer` in a function with many returns | With a second, the compiler stopped expanding them in line, and the first attempt was slower than before: 44 to 52 ns against 41 to 48 |
| The edge's count holds the replica | One atomic of three goes, and the one that all callers of a module shared. A drain polls the edges into its module, at most 20 ms apart. With the two above, 40 to 48 ns against 46 to 59 |
| Fewer functions on the way | Zen 5, fastest and slowest fifth: 38 and 64 to 34 and 54. Zen 3, against the first version: 53 and 106 to 45 and 85 |
| A deferred method in place of a closure; a test's faults asked only while armed | 35.5 to 32.7 at the fast end; the slow end was within the noise. Not measured on the Zen 3 |

After all steps, on the Zen 5 and alternately, the call took 34, 31, 31, 43 and 30 ns, the first version 42, 46, 50, 46 and 58, and Weaver's 104, 109, 106, 124 and 103.

On the Zen 3, before the last step, nine runs each of 0.3 s had a median of 84 ns for the first version, 72 for this one and 150 for Weaver. With a
sibling that is busy all the time, the ratio was 1.8, short of 2. A separate path for flat arguments might halve the instructions. It was not built: it would
repeat every check, for calls that real programs rarely make.

## A handler that fails during a call

If a handler failed while a goroutine of its own was in a call, the client heard `unknown` when the callee was remote and `failed` when it was local.
`failed` says that the request has stopped, which was untrue. `TestAHandlerThatFailsDuringACallIsUnknown` showed it.

Counting every local call for its request took 61 to 62 ns, against 44 to 52. But the handler's own goroutine cannot be in a call when the handler
returns. So a request notes the address of that goroutine's descriptor (`internal/agent/goroutine`, three instructions), and only calls from other goroutines
are counted. On processors other than amd64 and arm64 all are. Those calls now make four atomic additions where they made three. A fan-out of 1,000 takes about
as long as its goroutines do without a call: 265, 779 and 474 µs against 198, 533 and 467, and 771, 309 and 470 before.

## Under the caller's own timeout, again

The call made a standard child context, a channel and a frame. The caller has to wait anyway, so now it watches its own context and passes the end on,
and the method's return closes the same channel. That took 1.2, 1.7 and 1.5 µs with 4 allocations, against 2.9, 2.2 and 3.1 with 10. What is left is mostly
starting a goroutine and switching to it and back. A coroutine would switch faster, but its caller cannot stop waiting.

A context's `Done` also takes no lock once it has a channel, and a call with added values went from 99 to 114 ns to 66 to 87.
