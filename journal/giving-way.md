# Who goes first on a full core

**The problem.** On the rig at peak, one-core machines are 80% busy. A booking's median is about 25 ms, of which 11 are round trips. It visits a machine nine times in series, and waits for the core each time.
Bookings are a fifth of the requests, and the others already accept a few milliseconds of delay to [share packets](packets.md).

**Why Go needs help.** It has no priorities. It runs goroutines in about the order in which they woke, and reads its sockets only when none is left. So a booking's message waited for all the work that came before it.

## Options

Variants took turns of 0.5 s in one cluster ([patch](patches/path-variants.patch)). There were two runs of twenty machines at peak with `--packet-us 80`, on a host that ran nothing else. Times are from a request's arrival at its gateway.

| | a booking's p50, ms | its p99 | a quote's p99 | packets a request |
| --- | --- | --- | --- | --- |
| In the order of arrival | 25.0, 24.9 | 45.8, 62.4 | 39.5, 41.0 | 9.7, 10.1 |
| **Calls that have a delay give way (kept)** | 24.3, 24.1 | 42.8, 47.4 | 40.8, 39.9 | 9.9, 10.2 |
| So do invoices and charters, which have none. The rows below include this | 24.2, 24.9 | 43.0, 47.4 | 40.2, 40.7 | 9.9, 10.2 |
| The process also yields its core after an urgent message | 24.1, 24.1 | 45.6, 47.6 | 46.5, 46.6 | 9.9, 10.1 |
| The gateway asks the kernel for short slices | 25.4, 25.7 | 49.8, 52.4 | 44.9, 41.6 | 10.3, 9.9 |
| A caller stays with one partner for 16 ms at a time, to fill packets | 24.9, 25.4 | 44.1, 63.1 | 41.4, 43.5 | 9.9, 10.2 |
| Twice the delay | 24.9, 24.3 | 41.8, 45.1 | 50.8, 49.1 | 9.6, 9.9 |

So giving way takes 7 to 24% off a booking's p99, and a quote's stays within 3%. Three runs on three machines, slowed down so that four cores could hold them, gave 17, 14 and 4%. In the last of those a quote's p99 rose by 9%.

On three machines we also tried `nice`, which gained nothing, and a yield to the kernel before every piece of delayed work. That starved the process, and a booking's p99 rose to 480 ms.
On real machines of two cores, giving way gained nothing and cost a quote 12% of its p99, so it is for one core only.

A goroutine that gives way joins a line, lets the others run, and has Go poll the sockets before it goes on. The delay in a call's flags marks it, so no message changed. It waits for at most 8 ms.
A poll is late beside a long computation or in an overload, and then nothing gives way for 100 ms, so the line never limits the rate.

## What stands in the way

**We guessed that priority could halve the p99, and were wrong.** Over half of a machine's CPU goes to packets, outside the process and in the order of their arrival. Only the smaller queue, in the process, is ours to order.

**Packets stay at 10 a request, and the goal is 8.5.** A client's are 2.2, and the store's are near the four that a booking's two writes need. The rest are hops and calls, which only placement or a proxy removes.
Waiting twice as long saves 0.3, and costs a quote a quarter of its p99.
