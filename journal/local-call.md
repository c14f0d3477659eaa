# The local call

**Problem.** A call inside one process must read the lease against a clock that runs through suspend, be counted for its edge, hold its
replica open, give the method a context of its own, and allocate nothing. The aim was 25 to 30 ns, to be safely under half of Service
Weaver's 100 ns. It takes **37 to 40 ns**, so the aim was missed.

All figures are from a 32-core AMD EPYC virtual machine with a load average of 25 to 100. None was taken on a quiet one.

## The clock

| `go test -bench . ./internal/clock` | ns | The whole call with it |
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
