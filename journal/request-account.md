# An account of a request, beside the floor's

**The problem.** One-core machines spent 1.21 to 1.24 times [the floor's](roofline.md) CPU and 1.15 times its packets, against goals of 1.08 and 1.03. [Small changes](least-path.md) had saved 1.3%.
So we made an account that adds up, in order to attack its largest items. **Nothing that we tried gained on one core, and both goals are still missed.** The search did find [a gain of 11% on two cores](single-processor.md).
All hosts were shared.

## The account

    bench/rig/account workloads/larkspur.json --machines 6 --crowd --room 1.3

This is one run of each on six machines of the rig at peak. For so few, the floor was changed to have one machine of each shape. Each sample of `perf` counts once, for the innermost function that belongs to a row.

| µs a request | node | process | both | the floor |
| --- | --- | --- | --- | --- |
| the modules' work | | 342 | 342 | 340 |
| the modules' payloads and digests | | 42 | 42 | |
| allocation, of which over a third is the modules' own | 3 | 38 | 41 | 3 |
| the collector, and growing stacks | 1 | 7 | 8 | 16 |
| the codec, and copies for local calls | | 15 | 15 | |
| calls and routing | 4 | 43 | 48 | 12 |
| sockets, datagrams and `rpc` | 24 | 61 | 85 | 15 |
| HTTP, admission and the relay | 33 | 9 | 42 | 2 |
| tables, the ledger and the store's client | 6 | 22 | 28 | |
| encryption and hashes | 4 | 11 | 16 | 8 |
| timers and clocks | 6 | 11 | 17 | 6 |
| contexts | 3 | 7 | 10 | |
| measuring traffic, times, spans and stalls | | 3 | 3 | |
| reports, leases and other background loops | 2 | | 2 | |
| Go's scheduler and hand-offs | 23 | 37 | 60 | 49 |
| the kernel: sending and receiving | 24 | 39 | 64 | 43 |
| the kernel: polling, switching and the rest | 19 | 30 | 50 | 58 |
| **all** | **154** | **717** | **871** | **551** |

| packets a request, counted at each machine | datagrams | TCP | bare acknowledgements | all | the floor |
| --- | --- | --- | --- | --- | --- |
| a client's | | 2.07 | 0.18 | 2.25 | 2.23 |
| a gateway's hops | 2.01 | 0.00 | 0.00 | 2.02 | with the calls |
| calls, whose TCP is pings, repairs and large messages | 4.54 | 0.11 | 0.06 | 4.71 | 5.16 |
| the store's | 1.79 | 0.01 | 0.01 | 1.81 | 1.60 |
| the managers' | | 0.01 | 0.01 | 0.02 | |

These machines were 44% busy, so our messages hardly waited to share packets, and the floor's waited 2 ms. On real machines at peak the totals were 11.2 and 9.8.

## What it rules out

- **Hand-offs.** With the kernel's part, scheduling takes 110 µs, and in the floor 107. One loop that reads, dispatches and flushes could not win more than a few.
- **Sampling in place of measuring.** All measurement takes 3 µs.
- **Acknowledgements and pings that ride on other packets.** They already do. Between machines under 0.2 packets are left, and a client's acknowledgements are its own kernel's or ours.
- **Shared memory to the gateway.** The Unix socket's system calls take about 6 µs. The two wake-ups would stay, [as before](speed.md#experiments).
- **The goal itself, with a separate gateway.** On real machines 1.08 allows 112 µs. A separate gateway costs the floor itself 89. The floor makes no payloads, which cost the modules about 55 with their allocation.
  And the trial's probes and extra clients make 3% more attempts than it counts requests.

## Why the rest is flat

Each function takes about a microsecond, which is several times what it takes in a loop. About two thirds of a process's samples follow an access to memory, and a quarter a jump or a call.
After a sleep of 0.5 ms on an otherwise idle core, a small C program followed a chain of 256 cache lines:

| ns a line | after the sleep | again at once |
| --- | --- | --- |
| each on a page of its own | 154 to 164 | 9 to 11 |
| the same, with huge pages | 57 to 61 | 4 to 5 |
| the same, with small pages, all prefetched first | 35 | 7 |
| on four pages | 35 to 39 | 4 |

So a virtual core comes back with cold caches from even a short sleep. **We guessed from this that prefetching would save about 45 µs, and were wrong.** Perhaps the misses of code and of data already overlap.

## What was tried

| idea | result |
| --- | --- |
| Prefetch a connection's state, a route's sites and a gateway's request ([patch](patches/prefetch-state.patch)) | Not kept. In turns of 23 ms, four processes used 0.975 to 1.005 of their usual CPU. A turn that changed nothing gave 0.99 to 1.01 |
| Profile-guided optimization of the node and the program, with a profile of that very workload | Not kept. The node took 165 and 173 µs, against 165 and 171 |
| Huge pages for the heap | Not kept. The node took 4 to 7% less, which is 0.6% of a real machine, for a few MiB. A program's large heap has them already |
| And for the runtime's tables and the code | Not kept. The process took a further 4 to 6% less, or about 1% of a machine. Code gets them only on some file systems, or from a private copy that profilers cannot name |
| Hot loops for the codec that make no call ([patch](patches/codec-leaf-loops.patch)) | Not kept. Encoding 2 KiB took 582 ns against 505. Generated code takes 314 |
| **Send a message's datagrams in one system call, by UDP segmentation offload (kept)** | On loopback with an MTU of 1,500, an echo of 2 KiB took 17.3 µs against 20.6, and one of 6 KiB 34.5 against 45.3; each is the least of six runs. The rig's network has no offload, and showed no change. It was not run on a real network card |

Four more ideas could pay only where each packet is as dear as on real machines. So they took turns of a second on twenty of those, with one core each, in one run at peak ([patch](patches/wake-up-turns.patch)). None was kept.

| | the machines' CPU, µs a request | a keyed request's mean time in its gateway, ms | those over 80 ms |
| --- | --- | --- | --- |
| as it is | 1,657 | 37.2 | 3.2% |
| `SCHED_BATCH`, so that a wake-up preempts nobody | 1,649 | 35.9 | 2.3% |
| polling in rounds of 0.5 ms | 1,748 | 44.3 | 6.4% |
| of 1 ms | 1,691 | 43.0 | 4.6% |
| no message waits to share a packet | 1,718 | 39.6 | 3.8% |
| they wait twice as long, which slows the routes that wait | 1,644 | 36.9 | 3.2% |

## Other workloads

- **Many writes.** With a keyed request of nine writes, the largest parts were the scheduler at 17%, the transport at 14%, and tables with the store's client at 12%. Growing the stacks of goroutines that make parallel calls took about 3%.
- **Large payloads.** With replies of 24 KiB, clearing and copying memory took an eighth of a process, and the codec's loops and encryption about a twentieth each. Such messages go over TCP, and a sixth of the calls' packets were bare acknowledgements.
- **One host at its best rate.** The modules' work and payloads were half of all CPU, and the nodes and managers a fifth. No other function took over 2%. Three quarters of a plain process's rate would need about half of all the rest to go.
