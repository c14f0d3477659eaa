# Starting and measuring modules

## Green beside blue on one core

**Problem.** Green touches 1.6 GB when it starts, on the core where blue is serving.

`go test -bench Pace ./internal/agent/host`, at 24081e0, pins both to one core. Blue gets a request every 2.4 ms that takes 1.5 ms of CPU, and green opens 16
modules of 100 MiB. Two runs each, on a shared AMD EPYC virtual machine:

| Green's `open` runs at | Blue's p50, ms | Blue's p99, ms | Green's start, s |
| --- | --- | --- | --- |
| (no modules) | 1.58, 1.59 | 4.6, 4.0 | |
| normal priority | 437, 269 | 840, 535 | 3.8, 2.4 |
| nice 19 | 1.93, 1.61 | 7.2, 62.5 | 5.8, 5.0 |
| **`SCHED_IDLE`** | 1.59, 1.58 | 4.8, 4.1 | 4.7, 2.6 |

At normal priority green takes half of the core, blue needs 62%, and its queue grows for as long as the start lasts. With `SCHED_IDLE` blue cannot
tell. An unprivileged thread cannot leave that class again, so `open` runs on a locked thread that ends with it.

- **Priority inversion.** A starved thread can hold the process's only P, or hold up a collection. So only a process whose version has not been
  cut to uses it.
- **Starvation.** A blue that spins leaves green about 0.3% of the core, and could keep its own fix out. So priority is restored after two minutes ([at first 20 s](real-machines.md)), or
  at the cut. That needs `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20; without one, such a rollout is only delayed. This case was not measured.
- **Not covered:** goroutines that `open` starts, and the collector, run at normal priority. A module with many pointers will cost blue more
  than this benchmark shows.

**Idle priority was later removed.** Subprocesses and C threads inherit it from `open`, and stayed at it for good. The [node's pacing](cpu-quota.md) had made it redundant before the cut. It has since [returned](idle-class.md), for whole processes.

## A module that opens in a process that serves

**Problem.** On real one-core machines a re-placement took p99 to 0.9 s for 4 s. Go gives each `open` turns of 10 ms or more with the
requests, and several open at once.

We had ruled out a low priority here, since the thread would hold the only P. The way round is to add a P for as long as the `open` lasts, so
that the kernel shares out the core. It runs at nice 10 and not `SCHED_IDLE`, since a collection must still wait for it.
`BenchmarkMove`, pinned to one core of a loaded host, opens four modules of 200 MiB beside requests that take 40% of the core. Three runs:

| `open` runs | p50, ms | p99, ms | a move, s |
| --- | --- | --- | --- |
| as any goroutine | 180, 182, 183 | 335, 332, 366 | 1.06, 1.05, 1.10 |
| **on its own P, at nice 10** | 1.5, 2.0, 2.5 | 16, 18, 21 | 0.98, 1.01, 1.08 |

Niceness is inherited too. Dropping it would have been the plainest cure, but on a loaded host with cold memory that took this benchmark's p50 from 2.9 ms to 788. So the process gives the usual niceness back to
whatever `open` has started, and does not lower it where the kernel would forbid that.

This was not repeated on real machines, where the host's page faults stop the whole core, whatever the priority.

## Memory

A module's size is the growth of the live heap across its `open`, with the least of three collections on each side, since the first only ages
`sync.Pool`s. The test asks for 200 KiB, 1 MiB and 32 MiB to within 32 KiB, amid 4 MiB of garbage. Walking the module's value was rejected, since it
misses closures and races with the module's own goroutines; so was the heap profile, which samples every 512 KiB.

That needs a module to open alone, and an `open` may sleep for seconds. So the planner passes on the sizes that the version has measured
elsewhere, and modules with a size open together, with no forced collection.

At first nothing opened while another module was stopping, to keep memory down. That let one slow call hold up a repair, and the planner
already counts a stopping module's memory. Now only a `Close` waits, and only for a measurement.

## CPU

A stopwatch would charge a method for waiting. A sampled run is locked to its thread and reads the thread's CPU clock, with a pause around each of its
calls. `go test -bench Meter ./internal/agent/traffic`:

| The method | Stopwatch, meter included | Meter |
| --- | --- | --- |
| does nothing | 1.2 µs | 0.5 µs |
| works | 22.2 µs | 21.3 µs |
| works, then sleeps 1 ms | 1,182 µs | 47 µs |

So a wait adds about 25 µs, for parking and waking a locked thread, and methods that wait look that much dearer than they are. Goroutines that a method
starts are not counted. Each edge is sampled about once a report, at a random call, so a rare route is seen as well as a busy one and the cost does not
grow with load. Reading the code again showed that hour-long streams would gather one locked thread each report, up to Go's limit of 10,000; now a
method has one metered run at a time. Metering every run of a rare route proved [too dear](other-calls.md#the-meter-made-rare-requests-slow).
