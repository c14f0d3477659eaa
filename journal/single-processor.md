# One processor for light work

**The problem.** On real machines of one core, a request cost 300 µs more than [the floor's](roofline.md). On machines of two cores, which the full-size fleet has, it cost 585 more. That run also had a larger fleet.
[All earlier work](request-account.md) on a request's cost had used one core, or cores that were full, so nobody had looked at this case.

Each time that a reader hands a message to a worker or a caller, Go wakes a spare processor. Its thread looks for work, finds none and sleeps again. On two cores a request took 20 context switches, and on one about 11.

## Options

| option | verdict |
| --- | --- |
| Run handlers on the reader's goroutine | Not built. Somebody must read while a handler runs, and starting that goroutine is the same wake-up |
| Hold the spare processors in a sleep | Not built. Go's monitor would interrupt each a hundred times a second |
| One processor for the node alone | It runs no code of the user's, so it needs no guard. But it has under a third of the gain |
| As many processors as the load needs | Not built. While any is idle, each hand-off still wakes one |
| **One processor or all, by the load and by the length of its pieces (kept)** | `transport/batchpoll/single.go` |

A mean load is not enough to decide by. A process that uses a third of a core may also make a computation of 20 ms now and then, which would hold up every small request, or which would have used several cores.
So while it has one processor, it adds up how far the gaps between its uses of sockets go beyond 4 ms, as far as it used the CPU in them. If that is over 0.5% of its time, it takes its processors back, and waits twice as long before the next try.
We did not use Go's histogram of scheduling delays. It does not see a message that waits in a socket, and it does see a stall of the host.

## What it gained

On twenty real machines of two cores, with Larkspur at peak, the whole fleet changed its setting every second ([patch](patches/single-processor-turns.patch)). Each setting had two sets of turns in the one run. The hosts were shared.
These turns forced the setting, so they show its gain, and not that the rule chooses it there.

| | the machines' CPU, µs a request | a keyed request's mean time in its gateway, ms | those over 80 ms |
| --- | --- | --- | --- |
| all processors | 1,865, 1,827 | 25.6, 25.0 | 0.03%, 0.21% |
| one for the node | 1,808, 1,763 | 26.7, 24.2 | 0.81%, 0.12% |
| **one for both** | **1,647, 1,634** | 24.7, 24.6 | 0.07%, 0.07% |

The rule itself ran on the rig, on a shared host, with a program of two modules on two machines that shared two cores. Old and new ran side by side, and then changed cores.

| | nodes, µs a request | processes | context switches |
| --- | --- | --- | --- |
| before | 241, 236 | 593, 583 | 20.2, 19.9 |
| after | 200, 197 | 474, 465 | 9.3, 9.2 |

We then gave one request in 200 four parallel computations of about 4 ms. Their process tried a single processor four times in 38 s, for about a second or less each time. The other process and both nodes kept theirs.

**A mistake on the way.** The guard first counted the whole of each gap between two reads, and the figures from the rig above are of that form. But a backlog of small requests is also served between two reads.
On contended cores, Larkspur's two processes therefore kept one processor for only 30 and 52% of the time. With writes counted too, and only a gap's excess, they kept it for 95 and 100%. The process with the parallel computations still gave it up.
With the first form, twenty real machines spent 1,520 and 1,350 µs a request without stolen time, against 1,560 for v0.6.0 and 1,140 for the floor. The present form has not run on real machines.

## The prices

- A computation that is rare enough to stay under the bound runs on one core, for up to 200 ms.
- A system call that blocks keeps the one processor until Go's monitor takes it back, which may take 20 ms. That uses no CPU, so the guard does not see it. A machine of one core has always behaved so.
  In a probe with 2,000 messages and 5 to 100 such calls of 10 ms a second, at most 0.4% of messages waited over 4 ms, against 0.2% on two processors.
- A module that reads `GOMAXPROCS` in a request now often gets 1. It has all its processors while it opens.

**It is now for two cores only.** The rule first held on any machine, and the last price [grew with the cores](bugs/parallel-work-gets-one-core.md). Every gain above was measured on two.

**It does not replace [rounds](spare-processors.md).** We had hoped to delete them. With eight machines on five cores, the best rate was 6,887 requests/s with them and 6,174 without, at medians of 10.0 and 5.5 ms.
That is one search each, and the second had a worse layout.

## Not kept: one processor for the node, on any machine

On real machines of eight cores, Go's scheduler and its wake-ups were about half of a node's CPU. A node runs no user's code, so the reason for the limit of two cores does not hold for it ([patch](patches/node-single-processor.patch)).
On three cores of one host, at 1,550 requests/s, a node then took 1.03, 0.98 and 0.99 s of CPU in 8 s, against 1.41, 1.43 and 1.37, with the same latencies.

Three real machines of eight cores, at 5,000 requests/s, ran without it and with it in turn. The hypervisor withheld more CPU in every run with it, so those runs cannot clear it or condemn it.

| | Without | With |
| --- | --- | --- |
| Share of the CPU that was stolen | 0.08, 0.14, 0.11 | 0.39, 0.20, 0.17 |
| Share that was busy, less that | 0.25, 0.29, 0.27 | 0.28, 0.25, 0.24 |
| Booking p99 before the rollout, ms | 38, 68, 39 | 146, 115, 82 |
| The same through it | 40, 32, 57 | 105, 24, 28 |

We had said beforehand that we would keep it only if the CPU fell and the p99 did not rise. One thread that the hypervisor stalls holds up the whole gateway, which may be why the tail grew.
