# Every feature, small and large

**Problem.** The only figures for payloads, fan-out and bodies came from one process, with no socket, TLS or report to a manager. `bench/features` deploys a
program to a real cluster and gives each feature a yardstick. [Performance](details/performance.md#other-calls) has today's figures.

All runs were on 8 cores of a shared AMD EPYC virtual machine, at a load average of 5 to 35. The old code is `cf662b4`, and ran alternately with the new.

| | yardstick | before | after |
| --- | --- | --- | --- |
| a handler passes 65,536 values down a channel, ms (mean of three requests) | 13, `net/http` | 1,661, 1,709, 20 | 17, 17, 18 |
| 256 MiB up, read 4 KiB at a time, ms | 124, `net/http` | 4,907, 4,825, 4,453 | 330, 345, 270 |
| the same through another machine's gateway | | 5,205, 4,617, 4,503 | 446, 534, 462 |
| 256 MiB up, read 32 KiB at a time | 102 | 509, 631, 809 | 308, 384, 414 |
| the same through another machine's gateway | | 871, 702, 912 | 547, 579, 580 |
| 256 MiB down | 94 | 295, 360, 344 | 208, 259, 197 |
| the same through another machine's gateway: no clear gain | | 372, 491, 549 | 395, 432, 383 |
| a local call with 30 KB of `map[string]struct`, µs | 37, `maps.Clone` twice | 155, 163, 182 | 39, 43, 36 |
| a local call with 10 MiB of strings, once in 1.1 s, ms | 10, two copies | 71, 126, 105 | 23, 16, 54 |

The last row was a step added for the occasion, which slept between calls.

## The meter made rare requests slow

Starting one goroutine and waiting for it took 87 µs in a handler, and starting 30 took 16. We first took that for noise. But a [metered run](starting-modules.md#cpu) is
locked to its thread, so each wait for a channel hands the processor to another thread and back: two wake-ups, of up to 40 µs each here. One run of each edge is metered in each report.
That is nothing to a busy route, and every run of a rare one. No benchmark in one process could show it, since nothing there takes reports.

| option | |
| --- | --- |
| Unlock where the runtime itself waits, as in reading a body | It would miss the program's own channels |
| Read the thread's clock without the lock | Go does not say whether other goroutines used the thread meanwhile |
| Unlock once a run has waited often | Only the goroutine itself can, and it is in the program's code |
| **Count the harm, and skip runs in proportion** (kept) | The kernel counts a thread's sleeps. With calls and encoded bytes, that gives the time lost, and one run is skipped for each 100 µs |
| **Draw the first sample from a node's first 32 runs** (kept) | Otherwise a daily job would be metered every time, since each deploy starts new processes |

A run that is metered is as slow as before, and about one in a process's first 32 is. Twice a lone local call with 10 MiB of pointers took 236 and 302 ms, against a mean
of 32 to 40 in 20 calls; probably it was the sample. A method that runs only a few times in each process may now have no sample, and its CPU is then left to the planner's fit.

Larkspur on 8 machines at 2,500 requests/s, for 43 s from a cold start, made 1.92, 1.83 and 1.56 remote calls a request before, and 1.53, 1.54 and 1.72 after. The busiest machine
ended at 1.19 to 1.26 times the mean before, and 1.22 to 1.25 after.

## Streamed bodies

The profiles were system calls and wake-ups. A request's body went through an `io.Pipe`, which wakes its writer for every `Read`, and a response was written to the client for each
32 KiB. Now a body wakes the receiver only when a whole piece has been read. Reads start at 4 KiB and grow to 128 KiB while they are filled, and chunks that have arrived together go on as one.
Much of the upload's gain is the meter's, since an upload is a rare request.

| tried, one run each unless it says otherwise | result |
| --- | --- |
| Chunks that fit one frame. We expected much, since each 32 KiB chunk spilled 24 bytes into a second | 756 to 614 ms up, and no change down |
| A stream window of 2 MiB in place of 256 KiB | 200 ms up on one machine, but no gain across two, and 1 MB each way rose from 7 to 11 ms. A node and its processes would also have to agree on it |
| [Four frames in each write](patches/frames-in-bursts.patch), two runs | 385 and 355 ms up against 260; a 10 MiB call took 36 and 29 ms against 26. Probably the two ends then overlap less |

An upload is still 3.4 times `net/http`, and twice a reverse proxy. It crosses two sockets and is copied several times in each process.

### A body of a megabyte

That was the next worst gap, at four times `net/http`. A quarter of the process's samples were page faults and `madvise`, so we looked for garbage. Four buffers began at 1 KiB or at nothing and grew by `append`.
Those from the pool then went back to a size that no request asked for. Now they grow from the pool. Old is `2c6a19c`, run alternately with the new, in ms:

| one client, through the handler's own machine | before | after |
| --- | --- | --- |
| 30 KB each way | 0.79, 0.75, 0.84 | 0.51, 0.65, 0.64 |
| 1 MB each way | 6.1, 7.0, 7.0 | 4.8, 5.4, 5.0 |
| the same with a key | 10.0, 11.8, 11.7 | 7.3, 8.0, 8.0 |
| 256 MiB up, just after those, once or twice | 278, 335, 313 | **352, 356, 358** |
| 256 MiB down, likewise | 185, 231, 206 | **204, 328, 245** |
| 256 MiB up, eight times in a fresh cluster | 335, 349, 338 | 329, 343, 305 |
| 256 MiB down, likewise | 238, 261, 256 | 235, 242, 239 |

So long streams showed a loss in the short runs and none in the longer ones. We do not know why. A first form gave a stream's buffer back whenever it was empty, and took 369, 382 and 350 ms up
against 344, 341 and 344 in short runs. The buffer is now kept until the call ends.

## Maps

Only 18 common types of map were cloned without hashing their keys again. Now any map of flat keys and elements is, by the runtime's function beneath `maps.Clone`. Go has not promised
to keep that, so a build tag leaves it out from Go 1.27 until it has been checked. A map of pointers still takes two to three times a copy written by hand.

A remote map of 10 MiB takes 200 ms, against 39 for as many bytes. Each end builds a map of 330,000 keys; see [the codec](codec.md#large-maps-and-pointers).
[Doubling the encoder's buffer](patches/encoder-doubles.patch) took a 10 MiB result of strings from 48 to 33 ms, and two other kinds the other way, in one run each. It was not kept.

## The first deploy

**Wrong guess: that Larkspur's 10 s were a wait for leases.** A cluster that has granted no right to admit waits for none, and a program of four modules answers after 0.6 s.
Larkspur's modules sleep for up to 4 s when they start, once to be measured and again as replicas.

Measuring takes one round with the manager for each module on each machine, so 200 empty modules on two machines take 8.4 s and 500 take 24. [Leaving tiny modules running](patches/probe-beside-small.patch)
in place of emptying the machine took 200 on three machines from 6.0 and 5.5 s to 3.0 and 2.9. It was not kept: a module that just fits a machine could then overfill it.

One thing grows faster than its input. On a cluster of one machine the modules are measured beside each other, with six collections each. Fifty modules with 10 MB of pointers each took
9.6 s there, against 1.7 s if they are empty and 2.7 s on three machines. That is not fixed.

## Left as it is

- **A lone caller's table operations** are paced. Without any pacing, one run gave 0.33 ms for a `Get` against 1.0, 0.93 for a `Put` against 1.1, and 2.4 for a request with a key against 2.9.
  The pacing is what makes a [busy store cheap](store-speed.md), and never costs more than one interval.
- **A local call under its own timeout** takes 3 µs beyond the timeout's 1.1, for [its goroutine](local-call.md#under-the-callers-own-timeout-again).
- **A large record of structs** is bound by CBOR. One that holds a time is also read back before it is written.
