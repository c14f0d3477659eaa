# What each phase of a rollout costs

**Problem.** Booking p99 through a rollout at peak was 1.3 to 1.45 times that of the 20 s before it. The goals are 1.1, and 2 for the worst second. **Both were still missed** after these changes, until [the idle class](idle-class.md).

## The roofline

A machine must receive 20 MiB and clear 1.5 GiB for green, and clear as much again for its reserve. That is about 0.25 s, 0.1 s and 0.1 s, or 0.75% of a core over a minute.
With a quarter of the core spare, such work would lengthen queues by 3% if it were even. So the goal allows all of the work, and none of its bursts.

## Where it went

[A harness](patches/rollout-phases.patch) splits a run of the rig by phase. It also records how late each machine takes its packets, and how long a sync takes.
This is the quietest run of the old code, on 20 machines at peak. The causes come from `perf` and traces of packets, in smaller runs on a busy shared host.

| phase | p99, ms | cause |
| --- | --- | --- |
| the 20 s before | 50 in the median second | |
| the fetch, 9 s | 61 in the median second | Each piece of 256 KiB is about 40 packets in one burst, or 4 ms of the core |
| the start, 36 s | 57 in the median second | Green's pages took 0.3 s, three times what warm ones do. The node spent 0.4 s polling it and taking back the lead |
| the cut | 136 | Every datagram lane and every subscription to receipts opened with its first call. Green faulted in its room for garbage, and the node refilled cold pages, at up to 7 ms each |
| 2 s later | 78 | Every standby collected twice, though it had closed no module |
| blue's retirement | 120 | Gateways closed all their links at once, and each process 16 |

The disk was no cause here: a sync took at most 9 ms. The causes of the last three rows are what ran in those seconds, and their shares are not known.

## The changes

| change | what it gained by itself |
| --- | --- |
| A binary moves in pieces of 64 KiB | The fetch's median second was 0.97 to 1.17 times the steady one in five runs, against 1.14 to 1.8 in six |
| A process asks its node for each step of memory, and tells it of each that it frees. The node answers when the budget allows, so no page need lie free | Clearing green's pages took 0.17 s and 0.28 s in two runs, against 0.30 and 0.32. The host was too busy to call that a gain |
| The kernel signals when a throttled process has used CPU, so the node does not poll it | With the row above, the throttle and the reserve's looks took 2.7 ms of each second, against 6.4. One run each |
| The room for garbage is prefaulted. No cold page is refilled while blue drains. A standby that closed nothing does not collect | Not measured apart |
| Lanes and subscriptions open with their connection | Not shown: the cut's second was 68, 163 and 218 ms, against 136, 147 and 171 |
| Links close in turn, and an idle one with a single reset | The retirement's second was 63 to 76 ms, against 100 to 120 |
| A machine is charged for sending the binary, and sends to two others, not four. A manager sends to 40, not 20 | Not measured, since managers serve all of 20 machines. Four receivers cost a sender four times its budget |
| A node does not sync its binaries, which it hashes when it starts | Not measured. The run with 300 nodes on one disk was not repeated |

## Result

The rig, with 20 machines at peak, `--packet-us 80 --standby 15s` and a ramp of 28 s. Old (b0f9be4) and new (2291647) took turns on a virtual machine that ran nothing else, though its host was shared. No request failed.

| | old | new |
| --- | --- | --- |
| p99 in the 20 s before, ms | 85, 51, 75 | 52, 57, 76 |
| p99 through the rollout | 125, 69, 103 | 63, 67, 99 |
| their ratio | 1.48, 1.36, 1.37 | **1.22, 1.17, 1.30** |
| the worst second, over the same | 12.4, 2.7, 2.8 | **1.8, 2.8, 2.8** |
| the worst 10 s, as the mean of its seconds, ms | 273, 72, 119 | 68, 76, 91 |
| command to cut, s | 50, 46, 41 | 48, 46, 50 |
| command to blue's exit, s | over 80, 79, 75 | over 80, 79, over 80 |
| the cores' wait for their host, s | 54, 13, 155 | 2, 5, 158 |

The first old run was in trouble before its deploy, so only the other two pairs compare well. In those the p99 through the rollout barely fell. The traffic ended 80 s after the command.
A rollout's CPU on the rig did not fall: green used 0.45 s either way. The rig's machines share one kernel, so a page that one frees may go to another.

What is left is the cut's second, and two stretches of the start, at about 20 and 30 s, in which some machine takes its packets 15 to 25 ms late. Neither was traced at this size.

## What lost, and what was not built

- **The first three changes and the last, without the rest,** gave 1.93 in a run whose cut and retirement had seconds of 387 and 306 ms. That led to the others. A second run was disturbed before its deploy. The old code beside them had 1.78, 1.35 and 1.48.
- **`SCHED_IDLE` beside the budget** ([patch](patches/rollout-idle-class.patch)) gave **1.03**, and a worst second of 1.5, in its one run. Its cut came after 59 s. It is the best lead. It was not kept on one run, since
  leaving that class takes a privilege, and [subprocesses inherit it](starting-modules.md).
- **A few machines at a time, and fetching ahead,** were not built. They move even work, and the tail is in the bursts.
- **Links that outlive versions** were not built. A connection takes 12 packets to open, and the owners' connections still grow with the square of the fleet.
- **The hold** was 5 to 12 ms at this size, and was not worked on. Nor was the census of detached goroutines.

## What grows with the fleet

Ranking a key's owners weighed every one. With 110 owners that took 6.7 µs, and a bound now makes it 1.4 (`BenchmarkRankOwners`, on a busy host). That is far too little to explain 1.38 times the floor's CPU on 160 machines.
Those had 2 to 2.7 more packets a request than the floor, against 1.6 on 20, which explains up to a quarter of the rise. The rest is not known. A run of 60 machines on two cores collapsed, and gave no counts.

Updates of one key without `BindKeyed` had a median of 14 ms on 16 machines at 1,500 a second, and 5 ms with it, on three busy cores. Each process that has an update waiting takes
[a turn](hot-keys.md#turns) of one round trip, since the update's function cannot leave it. Nothing was changed.
