# A faster rollout, and what requests feel of it

**Problem.** At peak, the cut came 58 to 87 s after the command on the rig, and after 118 s on 600 real machines. The goal is 25 s, with a p99 through the rollout of at most 1.15 times
that before it, and a worst second of at most 2 times.

## Where the time went

Nothing showed that, so the leader now notes when each machine finishes each phase, and the nodes count their background CPU and their pauses. `placewell history` and the trial's report print it.
This is v0.8.0's way of starting, on 600 two-core machines at 250,000 requests a second. Times are seconds from the version's start, which came 1.7 s after the command.

| phase | half done | 90% | all | working + paused + waiting, mean of the first 90% | the last machine |
| --- | --- | --- | --- | --- | --- |
| fetch | 6.0 | 15.4 | 42.2 | 0.36 + 3.1 + 1.8 | 0.37 + 37.1 + 4.3 |
| open | 17.8 | 34.5 | 115.0 | 0.82 + 8.2 + 3.1 | 1.59 + 65.9 + 5.3 |
| connect | 36.4 | 74.8 | 115.3 | 0.86 + 5.5 + 12.5 | |

A machine works for 2 s. The limit is about 7 s: 1 s for the managers' copies, 1 s to fetch and touch memory at full speed, 4 s in the slowest module's `open`, which waits, and 1 s to connect.
The rest was pauses, rounds of measuring, and the tail. The last eight machines were on two hosts whose hypervisor withheld 57% of their CPU, and they held the cut for 40 s.
The fetch's working time is the budget's estimate of 1 ms for each 64 KiB, and not a measurement.

## The changes

| change | what it gained by itself |
| --- | --- |
| **Modules start together, on the last version's sizes** | On three machines of the rig, opening took 7 s in place of 34, with the next row. An earlier prototype that did only this cut after 39 and 45 s, against 50 to 100 |
| **A start gets a fifth of the spare CPU, and work in the idle class counts half** | In one cluster of the rig, the cut came after 33 s against 100. That second rollout also paid for the exit of the version before |
| **A hypervisor's stalls do not stop a start.** With over a fifth of its time stolen, a machine keeps a tenth of its spare CPU while requests queue, and stolen time does not make it count as full | Not measured. A fetch had been paused for 20 s on such a machine |
| **Stragglers are waited for in proportion to their part of the fleet,** from 2 s for 2% to 10 s for 10%. They get longer only if the other replicas would pass 75% CPU with their work | Not measured alone. In the run above, the last 2% would have held the cut for 2 s, and they held it for 40 |
| Before the cut, an owner of keys takes the handshakes of 600 machines over 5 s, not 10 | Not measured |

### Trusting sizes safely

The prototype took the old sizes for the new ones, so a module that had grown would overfill every machine. Now each process opens its modules together, collects once, and reports its live heap.
If that is within 2% of the machine's memory for modules, or 8 MiB, of the sum of their old sizes, those sizes are confirmed. Otherwise the machines drop the unconfirmed modules, and measure them as before.

- **Sizes are never adjusted to a heap.** So small changes add up over releases until they are measured, and cannot drift.
- **The node kills a process that outgrows a version's limit** while it starts on trust, since the check comes only after the memory has been taken. That is no crash, and ends the trust.
  If no module turns out to have grown, their opens take that much only for a moment, and later versions are measured from the start.
- **A rollback trusts the sizes of the version before the serving one,** since the bad build may be what changed them.
- **The process says that it has not measured a module,** and the planner keeps no note of that. So a new leader cannot take a trusted size for a measured one.
- **A release that adds a module, or is built with v0.8.0, is measured as before.** One whose sizes have changed starts twice, and so takes about 10 s longer than it used to.
- **Not caught:** [modules that swap their sizes](bugs/swapped-sizes-are-trusted.md).

The first version never weighed a process with a module that was down, so a rollback during a dependency's outage never ended. An existing end-to-end test caught it.
A model that tested the change found that the kill counted as a crash and came again at every deploy, and that a rollback took the bad version's sizes.

## Results

**The time is met at full size and about met on the rig. The goals for the p99 are missed.**

On 600 real machines the cut came after 22 s, against 118, and no request failed during the rollout. That is one run each, on different hosts. On 24 real machines with 27 to 30% of their time stolen,
it came after 17 s and 42 s, against 54 for v0.8.0. The 42 s came before the rule for stolen time.

The rig ran Larkspur on 20 machines at peak, with `--packet-us 80 --standby 5s`, on a virtual machine that ran nothing else. Its host was contended in all but one run, and its machines were about 80% busy, not 70.
No request failed in these runs. Latencies are a booking's p99, in ms.

| | v0.8.0 | **the shares as kept** | a floor of 4% for every start |
| --- | --- | --- | --- |
| runs | 1 | 1 | 3 |
| command to cut, s | 57 | 33 | 29, 26, 24 |
| the 20 s before | 192, or 73 in the median second | 104 | 70, 66, 94 |
| through the rollout | 103 | 166 | 259, 291, 199 |
| its worst second | 359 | 239 | 585, 530, 266 |
| its seconds before the cut | 54 to 359 | 75 to 106, and 180 at the cut | 58 to 585 |
| the cores' wait for their host, s | 338 | 666, over a run three times as long | 6, 170, 132 |

- **The floor lost.** It gave every start 4% of the machine whatever requests felt, so that the busiest machine would not set the time. In the one quiet run that machine was 94% busy, the fetch filled it, and seven seconds
  had a p99 of up to 585 ms. It was taken out. The run on 600 machines still had it, though those were half idle. **What is kept was not run again,** and its column is from before the floor and the rule for stragglers.
- **With the shares as kept, the start was not felt:** its seconds were no slower than those before. The ratio of 1.6 came from the cut and the old version's exit, in seconds of 130 to 240 ms, while the host grew busier.
- **In that run the fleet later collapsed,** in the second in which its third rollout began, with three tenths of the spare CPU in place of a fifth. 74,087 requests of 2.5 million were not done. We do not know whether the host, the shared disk or the fetch set it off.

`bench/run --only state --rate 5500` had ratios of 1.9 with the shares as kept, and 2.2 and 5.1 with the floor, against 1.9 to 2.6 for v0.8.0 in earlier runs. Its worst seconds were 5.9, 3.5 and 11 times the steady p99.
The command returned after 20 to 22 s. Both runs of the old code beside them were disturbed by the host before their deploys. There the slow seconds are the managers' copies, the start of the processes, and the cut, since all share eight cores.

## What stands in the way

On the rig, with the shares as kept:

| phase | half done | 90% | all | working + paused + waiting, mean of the first 90% | the last machine |
| --- | --- | --- | --- | --- | --- |
| fetch | 10.2 | 12.0 | 18.3 | 0.36 + 9.7 + 0.1 | 0.36 + 17.9 + 0 |
| open | 18.9 | 21.8 | 29.5 | 0.37 + 2.8 + 5.4 | 0.38 + 4.7 + 6.1 |
| connect | 29.7 | 29.9 | 30.0 | 0.07 + 0.6 + 9.2 | |

The fetch is the longest phase, and the only one that cannot run in the idle class, since the node and the kernel's packets do it. The last machine is the busiest, and its peers have no room to cut without it.
So a fleet that is 80% busy needs a smaller fetch, or one that comes before the command. For the p99, the cut's own second remains, and no single cause of it was found.

## Wrong guesses, and what was not built

- **That every machine waited for the slowest owner of keys.** A tenth of the dials may be missing. Machines connect once the layout is known, and that waited for the measuring.
- **That one thing makes the cut's second slow.** In `perf` of six machines on four cores, nothing in the 120 ms after the cut took over an eighth of a core beyond the usual, and the largest was one node's collection.
  Green's handshakes took a third of a core for 0.6 s, a second before the cut. The slow requests were those of the first 80 ms.
- **A share that rises until requests feel it** was not built. [A second's queueing](background-budget.md#the-design) swings by more than the goal allows. The idle class needs no share, but a hypervisor's quota counts it.
- **Compressing the binary** halves it, from 23.3 to 11.6 MB, since a fifth is debugging data that is compressed already. With the decompression, that saves an estimated quarter of the fetch's CPU. It was not built.
- **Opening slow modules while the rest of the heap is touched** would save at most the 2 to 3 s for which the open is paused. It was not built.
