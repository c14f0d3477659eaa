# The transport: who writes, and who runs a call

**Problem.** Every link needs calls that are never sent twice and that say when they provably never started. On a
one-core machine the cost of a call is system calls and wake-ups, not bytes.

**Design.** One reader at each end. A caller that finds the connection idle writes its own frame. That write must never
block, or a stalled peer would hold the caller past its deadline; so a layer beneath TLS collects the records, and one
non-blocking `write` is tried. A goroutine takes over only if bytes remain. Batches are numbered, and a call whose
batch never gave the socket a byte is refused rather than unknown.

## Variants

Echo of 128 bytes over TLS on loopback, both ends in one process, in µs a call, three runs each
(`go test ./internal/transport/rpc -run xxx -bench 'Echo/tcp/bytes=128/' -cpu 1,4`, at 157368b). The host was a 32-core AMD EPYC
virtual machine with a load average near 90 from other work, so only large differences mean anything.

| variant | 1 core, 1 caller | 1 core, 64 callers | 4 cores, 1 caller | 4 cores, 64 callers |
| --- | --- | --- | --- | --- |
| **kept:** caller writes, yields first if others are in flight; reused workers | 14.9 16.3 17.9 | 1.7 1.7 2.1 | 25.9 29.3 36.9 | 4.3 4.4 4.9 |
| [no yield](patches/rpc-no-yield.patch) | 15.6 16.2 19.0 | 11.4 12.0 13.2 | 29.4 30.1 37.0 | 7.2 7.6 7.6 |
| [a goroutine always writes](patches/rpc-writer-goroutine.patch) | 18.0 19.6 21.2 | 1.7 2.3 2.4 | 35.2 36.7 40.4 | 4.4 4.6 4.8 |
| [a goroutine for each call](patches/rpc-goroutine-per-call.patch) | 16.6 19.0 23.4 | 1.9 2.1 2.2 | 34.8 36.3 37.9 | 4.2 4.6 4.6 |

- The yield is what matters. On one core a write never gives way to another caller, so without it nothing is ever
  batched, and a call costs seven times as much.
- Writing from the caller saves about 3 µs with one caller, and nothing under load.
- Reused workers are within the noise here. An echo has a shallow stack, and the regrowth that they are meant to avoid was
  not measured.
- One connection is slower on four cores than on one. We did not find out how much of that is the host's load.

## The yield was also the worst bug

With handlers that use a millisecond of CPU, at twice the capacity, a real cluster answered nothing for seconds at a
time, declared its own processes silent, and lost thousands of requests. A goroutine that yields goes to the back of Go's run
queue, which held seconds of work, and every reply and pong waited behind it. No echo benchmark shows this.

Two changes. Any sender takes over from one that has yielded for 500 µs (now 3 ms: see [speed.md](speed.md)), and yields then pause for eight batches. And
only 32 new calls for each core are handed to the scheduler, while the rest wait in a list, so that readers get their
turn. After the first change answers still came in waves (in successive seconds 438, 89, 0 and 2,912); after the second they
did not (390, 245, 327, 1,070). The one-core figure for 64 callers was 2.3 µs afterwards, in one run.

## Smaller decisions

- **Large messages** go in 32 KiB frames, with at most 64 KiB queued ahead and `TCP_NOTSENT_LOWAT` set. A small call
  behind back-to-back 10 MiB calls took 0.25 to 0.38 ms on average, with p99 of 1.9 to 2.8 ms, while a large call took 16 to 23 ms.
- **Silence is counted in ticks**, not in time, so a process that was itself paused does not blame its peers.
- **Buffers.** Connections first kept write buffers of up to 256 KiB. They were the suspect when a manager with 5,000
  nodes held 2 GiB, and a resting connection now keeps 8 KiB of each.
- **One allocation a call remains**, the handler's context: a handler may keep it, so it cannot be pooled. Its channel
  and timer are made only if someone waits on it.

## A busy link gets lanes

Lanes were [later removed](pruning.md), since no workload is busy enough to open one.

**Problem.** 64 callers between two processes of 4 cores made 1.7 to 1.8 times Weaver's calls, and kept 3 to 5 of 8 cores busy. We had blamed encryption on one
goroutine. But the profile had the writers and the readers each under half of a core. Nothing was full: the callers move in convoys, and each stage
waits for a sleeping core to wake.

[This patch](patches/rpc-busy-link.patch) switches a running pair between variants each second, so that all meet the same host. Thousands of calls a second, three turns:

| variant | 128 bytes | 2 KiB |
| --- | --- | --- |
| as it was | 290, 254, 249 | 178, 178, 153 |
| never yield before a write | 198, 219, 259 | 173, 121, 159 |
| write once 16 frames are queued | 230, 179, 277 | 186, 183, 142 |
| the caller writes up to three batches | 275, 218, 330 | 167, 162, 146 |
| the writing goroutine yields before each batch | 267, 262, 271 | 216, 163, 183 |
| 2 connections, in turn | 272, 292, 327 | 216, 183, 194 |
| 4 connections, in turn | 360, 286, 396 | 185, 170, 186 |
| 2 connections, each filled first | 390, 278, 326 | 244, 193, 177 |
| **4 connections, each filled first** | 378, 369, 299 | 272, 184, 203 |

**Choice.** Lanes, filled to 16 calls before the next is used. Calls under way are no sign of load, since they may all be waiting, so lanes open only above
40,000 calls a second, and never on one core. They are ordinary connections, so an older server needs no change, and each decides its own calls' outcomes. In a
[second round](patches/rpc-lane-variants.patch), on a busier host:

| variant | 128 bytes | 2 KiB |
| --- | --- | --- |
| no lanes | 207, 162, 167 | 141, 150, 168 |
| **16 calls a lane** | 300, 241, 280 | 231, 183, 240 |
| 8 | 283, 228, 249 | 183, 224, 230 |
| 32 | 236, 216, 237 | 187, 211, 185 |
| 16, and the writing goroutine yields | 273, 247, 286 | 195, 205, 192 |
| 16, and buffers of up to 256 KiB are kept | 249, 239, 245 | 177, 222, 212 |

`bench/run --only local,remote` on an otherwise idle machine (a Zen 3, which is slower), old and new alternately:

| | before | after |
| --- | --- | --- |
| 128 bytes: thousands of calls/s | 119, 130, 126 | 167, 203, 202 |
| over Weaver's | 1.81, 1.58, 1.50 | 2.25, 2.75, 2.43 |
| µs of CPU a call | 26, 23, 27 | 35, 28, 28 |
| one caller, µs (Weaver's) | 197, 179, 197 (206, 191, 181) | 215, 174, 176 (209, 204, 181) |
| 2 KiB: thousands of calls/s | 101, 108, 113 | 124, 133, 144 |
| over Weaver's | 2.11, 2.22, 1.92 | 2.16, 2.86, 2.60 |
| µs of CPU a call | 45, 39, 37 | 49, 47, 43 |
| one caller, µs (Weaver's) | 203, 211, 177 (232, 213, 195) | 233, 222, 217 (209, 243, 230) |

Three more pairs on the shared Zen 5, without Weaver, gave 199, 240 and 261 before and 306, 252 and 270 after for 128 bytes, and 138, 160 and 135 before and
215, **117** and 215 after for 2 KiB. In the run with 117, one caller also took twice its usual time, which points to the host. One caller took 112, 127 and 105 µs
before and 106, 114 and 116 after, and with 2 KiB 140, 114 and 131, and 112, 224 and 112.

The price is more CPU a call while lanes are open, since fewer calls share a write: about 15% in the table, and from 17% less to 50% more in those pairs. One caller never
uses a lane.

## System calls that do no work

Larkspur on eight one-core machines at 10,000 requests/s, traced for a second with `perf record -e raw_syscalls:sys_exit -e sched:sched_switch`. For each request,
which made 2.4 remote calls:

| | writes | reads | reads that end in `EAGAIN` | polls with events | empty polls | clock | sleeps | wake-ups for nothing | futex wakes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| processes | 3.7 | 3.2 | 3.1 | 1.9 | 0.9 | 4.1 | 1.1 | 0.06 | 0.02 |
| nodes, managers and store | 2.0 | 1.9 | 2.8 | 1.7 | 1.5 | 5.0 | 1.8 | 0.15 | 0.06 |

Over a quarter of the calls find nothing, but they are not the cost. The writes took 5.8% of all CPU in the processes alone, a third of it to wake the
receiver, while all their reads of the clock took 0.2%. [This patch](patches/rpc-idle-calls.patch) removes two kinds by unsafe means, to find the most that could be gained. Two one-core
processes call over a Unix socket; µs of CPU a call, four runs:

| | on one core | switches | on two cores | switches |
| --- | --- | --- | --- | --- |
| as it was | 25.0, 28.1, 27.1, 25.1 | 3.8 | 63.6, 60.5, 63.8, 63.9 | 2.9 |
| no read after a short one | 25.1, 27.3, 24.4, 24.9 | 3.8 | 62.7, 62.1, 61.8, 73.1 | 2.8 |
| no polling for room to write | 22.9, 26.4, 20.9, 21.8 | 2.0 | 59.9, 55.9, 58.7, 58.7 | 2.0 |

- **The read that ends in `EAGAIN` stays.** Removing it gains under a microsecond. And Go's poller tells a reader neither of an event that came before its wait began,
  nor that the peer's close came with the data, so a safe version needs a poller of our own.
- **The wake-ups for nothing are gone.** Go polls every socket for room to write, and a Unix socket reports room each time that its peer reads. Go now polls an epoll set
  in place of such a socket, at the price of two more descriptors. The pair took 25.1 and 24.6 µs against 32.5 and 29.1, with 2.05 switches. In Larkspur's trace, they fell from 2,100
  a second to under 200.
- **Empty polls** are Go's scheduler looking once before it sleeps, and cannot be reached from outside it.
- **Not built:** sparing a served call its deadline's timer (0.5% of all CPU), and a second, cheaper clock for the lease (0.2%).

A reply much larger than its request used to grow by doubling. The server now starts with the room that the method last needed, and a call that fetches
64 KiB took 93 to 148 µs and 117 KB, against 205 to 256 and 411 KB. The first version took the last size without a limit, so that after one 20 MiB reply each call of a burst
would have held as much. It is now the smaller of the last two, and at most 256 KiB.

**In the whole system the gain cannot be told from the noise.** `bench/run --only placewell --rate 10000 --warm-up 30s`, alternately, took 603, 599 and 627 µs a request before,
and 566, 635 and 559 after. Each run finds another layout: they had 2.15, 1.61 and 2.69 remote calls a request, and 2.26, 2.09 and 2.28. In one profile of each, the agent, the codec, `rpc`
and the contexts together went from 13.8% of all CPU to 8.7, but the second had a quarter fewer remote calls, and a quieter host.
