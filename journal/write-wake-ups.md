# A write without wake-ups

**The problem.** The goal is half of the store's CPU for each request. At Larkspur's 3,300 writes a second for each shard, a write costs its three servers 340 µs and
eleven context switches. At 50,000 a second it costs 41 µs. So seven eighths of the cost belong to a batch of about two writes, and not to the writes.
No function of ours stands out. Sending takes 12%, the log's system calls 12%, reading sockets 10%, Go's scheduler 18% and the allocator 8%.

**Our guess** was that most of it was wake-ups. Go wakes a spare thread whenever one goroutine readies another, and a sync that blocks wakes its monitor thread.

**What we tried.** [One patch](patches/write-without-wake-ups.patch) against e5d1a87 has every variant. Each ran `storeload -rate 3300 -clients 20` with datagrams, in turn, with the servers
on four cores of their own. The figures are from the second four seconds. Other work shared the host's disk, and we left out one round in which that raised the median above 3 ms.

| | CPU for a write, µs | context switches | p50, ms |
| --- | --- | --- | --- |
| as it is | 339, 348 | 10.9, 9.2 | 1.4, 1.8 |
| the sync as one raw system call | 311, 321 | 9.5 | 1.1 |
| the sync through Linux AIO, whose end Go's poller reports | 307 | 7.3 | 1.0 |
| goroutines wake each other through an eventfd, and so wake no thread | 330 | 7.4 | 1.9 |
| both of the last two | 291, 315 | 4.0, 4.4 | 1.9, 1.6 |
| `GOMAXPROCS=1` | 282, 261 | 9.4, 9.8 | 1.1 |
| that with AIO | 221, 202 | 2.0, 2.3 | 1.3, 1.1 |
| a batch every 1 ms, where now it is about 0.55 | 249, 258 | 8.3 | 1.9, 2.0 |
| that with AIO and eventfds | 211, 217 | 2.7, 3.1 | 2.8, 1.2 |
| a batch every 2 ms | 177, 193 | 5.6, 5.5 | 2.1, 2.7 |

**The guess was wrong.** Removing more than half of the switches saved about an eighth of the CPU. The rest is probably code that runs with cold caches, since each server sleeps between batches.

**None was kept.**

- AIO gains only as a raw call. A frozen file system would then stop the collector, and with it the whole server, which today hands over and says why.
- One processor makes every batch wait for a compaction or a scan. That [doubled booking p99](store-cost.md#the-second-pacing-came-too-late) when it was tried under load.
- Fewer batches nearly reach the goal, but add about 1 ms to each of a booking's writes. The store is under a fifth of the fleet's CPU, and booking latency is the number that counts.

So the goal is missed at this rate. A write gets cheaper by itself as a shard gets busier, which means that fewer shards are the way to spend less.
