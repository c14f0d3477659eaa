# Sockets that do not wake Go's monitor thread

## The problem

On a real one-core machine the gateway alone took 13 to 23% of the core at 417 requests/s, and `vmstat` showed about 20,000
context switches a second. Go's `sysmon` thread was the suspect. The runtime's source shows that it sleeps while a process is
idle, that any ordinary system call wakes it, and that it then polls every 20 µs until the process is idle again. A lightly
loaded server goes idle between almost every two messages.

## Options

1. Leave it.
2. Make the reads and writes with `RawSyscall`, which does not tell the scheduler. That is safe, since Go's sockets never
   block. It is `internal/transport/rawsock`, under every internal link and the gateway's port. The lease's clock is read the same way.

Both ran at once on 20 one-core machines at peak load, ten each, chosen by an environment variable that was not kept. To repeat
it, make `quiet.Wrap` return its argument. Every gateway gets the same load; the processes' loads differ by shape.

| mean of 10 machines, share of the core | ordinary | raw |
| --- | --- | --- |
| node | 12.3% (9.4 to 15.3) | 9.9% (6.9 to 13.0) |
| the program's process | 29.3% | 26.4% |
| context switches a second | 21,400 | 20,100 |

This is one run, on machines of uneven speed, and the ranges overlap.

## Wrong guesses

- We expected half of the context switches to go. Only 6% did. Most belong to the test machines' network tunnel, which passes each
  packet through three threads.
- The first version made an idle node dearer, 1.5% of a core against 1.1%. The monitor is also what preempts a goroutine that
  computes for long, so the package keeps a 20 ms timer near to bound its sleep, and each stray heartbeat started that timer. Now
  reads wake the monitor in the ordinary way until eight fall within 20 ms.

## Choice

Raw calls. The gain is modest but comes on every request, and the price is one small package, which passes `nettest.TestConn`.
