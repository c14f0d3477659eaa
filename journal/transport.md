# The transport: who writes, and who runs a call

**Problem.** Every link needs calls that are never sent twice and that say when they provably never started. On a
one-core machine the cost of a call is system calls and wake-ups, not bytes.

**Design.** One reader at each end. A caller that finds the connection idle writes its own frame. That write must never
block, or a stalled peer would hold the caller past its deadline; so a layer beneath TLS collects the records, and one
non-blocking `write` is tried. A goroutine takes over only if bytes remain. Batches are numbered, and a call whose
batch never gave the socket a byte is refused rather than unknown.

## Variants

Echo of 128 bytes over TLS on loopback, both ends in one process, in µs a call, three runs each
(`go test ./internal/rpc -run xxx -bench 'Echo/tcp/bytes=128/' -cpu 1,4`, at 157368b). The host was a 32-core AMD EPYC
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
