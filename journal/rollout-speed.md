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

## Second by second

A later run of the rig at peak, with 20 machines on a quiet host, sampled each process five times a second. It is one run. The cut came after 23.4 s, and the p99 through the rollout was 55 ms. CPU is in % of a machine.

| seconds | what happens | booking p50 | p99 of each second | all CPU | the node | packets | the new version |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the 6 before | | 25 to 28 | 36 to 44 | 75 | 6 | 44 | |
| 0 to 2 | the managers' copies | 25 to 26 | 34 to 56 | 75 | 7 | 44 | |
| 3 to 9 | the fetch | 28 to 30 | 41 to 63 | 82 | 9 | 48 | |
| 10 to 16 | the heap is touched, in the idle class | 26 to 29 | 38 to 65 | 83 | 8 | 44 | 5 |
| 17 to 22 | modules wait in `open`, and connect | 25 to 27 | 36 to 44 | 77 | 7 | 44 | 1 |
| 23 | the cut | 28 | 94 | 81 | 8 | 45 | 20 |
| 25, 26 | the old version's last requests end | 31, 28 | 104, 65 | 83, 77 | 10, 8 | 44 | 25 |
| 27 to 32 | its exit | 25 to 27 | 36 to 51 | 74 | 7 | 43 | 25 |

So against a usual second's 40 ms the ratio is about 1.35 and the worst second 2.6, and **both goals are still missed.** The fetch is the one phase that moves the median, by a tenth, and packets are most of its cost.

**The two slow seconds were not explained.** `perf` on two machines that each held the whole program showed nothing at the cut or after it above 1.5% of a core, and their bookings were no slower then. The longest
stall was the node's search of `/proc` as it takes the new version out of the idle class, at 6 ms on a host with hundreds of processes. So the cause probably needs remote calls, or a fuller machine.
On 24 real machines the seconds of a rollout could not be told from those around it: the p99 was 57 ms through it and 71 before, in one run.

### The binary travels compressed

A manager compresses it once, from 23.6 to 12.3 MB, and each node passes on the bytes that it got. They are kept only in memory, so no damaged copy can last. If anything is wrong with them, the same source is asked for the plain file.

These are three pairs of runs in turn, with two machines of the rig on a busy host, at `--packet-us 170 --memory-scale 0.02`:

| | plain | compressed |
| --- | --- | --- |
| the fetch, s | 8.0, 7.5, 6.6 | 6.0, 5.2, 5.4 |
| command to cut, s | 15.4, 15.1, 13.6 | 13.4, 13.3, 12.7 |
| a machine's packets a second meanwhile, against 1,900 otherwise | about 2,500 | about 2,400 |

The budget spends the saving on time, so the fetch is shorter and hardly gentler: a booking's median still rose by about 3 ms. It was not run at peak on 20 machines.

Sending only the difference from the last binary was tried with Zstandard's dictionaries, and gained under 1% even for a change of one function. We think that the library's tables cannot index so large a dictionary.

### Machines that a hypervisor starves

Three rules let such machines hold the cut back. The changes are tested in models only.

| it was | it is |
| --- | --- |
| A start got a tenth of the idle CPU while requests queued. With 60% stolen and 20% idle, 2 s of work took 50 s on two cores | Stolen time counts as spare, which makes that 12 s |
| Only a tenth of the fleet could be left behind, and the worst tenth of real hosts was all starved | Starved machines that report no problem may make it a fifth |
| Their stolen time counted as work for the others, which then seemed to have no room | Only the CPU that they were granted counts |

The cut still waits for four fifths of each module's replicas, and for up to two minutes if the others would pass 75% of their CPU.

## Wrong guesses, and what was not built

- **That every machine waited for the slowest owner of keys.** A tenth of the dials may be missing. Machines connect once the layout is known, and that waited for the measuring.
- **That one thing makes the cut's second slow.** In `perf` of six machines on four cores, nothing in the 120 ms after the cut took over an eighth of a core beyond the usual, and the largest was one node's collection.
  Green's handshakes took a third of a core for 0.6 s, a second before the cut. The slow requests were those of the first 80 ms.
- **A share that rises until requests feel it** was not built. [A second's queueing](background-budget.md#the-design) swings by more than the goal allows. The idle class needs no share, but a hypervisor's quota counts it.
- **Opening slow modules while the rest of the heap is touched** would save at most the 2 to 3 s for which the open is paused. It was not built.
