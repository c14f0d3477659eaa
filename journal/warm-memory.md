# Green's memory is kept warm

**Problem.** On real one-core machines at half load, the cut came 72 s after the deploy command, and booking p99 through the rollout was 357 ms, after 51.
Samples of each process, once a second, showed green using 6 to 7 s of CPU, at a steady 4 ms for each MiB that it grew. Nothing else was close.

All runs had 8 one-core virtual machines of 4 GiB (AMD EPYC, Linux 7.3), with managers, stores and clients on other hosts. They ran Larkspur at full memory, with state and TLS.
The hosts are noisy: with no rollout, a second's p99 ranged from 40 to 200 ms. No request failed in any run.

## What a page costs

The guest reports free memory to its hypervisor after 2 s, and the hypervisor takes it away. [A probe](patches/warm-memory-probe.patch) touched 1,000 MiB once on each of the 8 machines, when idle:

| pages | where they came from | s |
| --- | --- | --- |
| small | the hypervisor | 3.7 to 6.5 |
| huge | the hypervisor | 2.9 to 3.9, at about 7 ms for each |
| small | huge ones, freed 64 MiB ahead by another mapping | 1.3 to 1.8 |
| huge | small ones, likewise | 0.24 to 0.63 |
| **huge** | **huge ones, likewise** | **0.05 to 0.13** |
| huge | all freed 1 s before | 0.04 on three machines, and 0.6 to 1.9 on five |
| huge | all freed 3 s before | 1.8 to 3.2 |

Freeing them took 0.12 s in small pages, and 0.008 in huge ones. We had rejected huge pages [twice](cpu-quota.md#what-did-not-help), both times on cold memory, where they gain little
and stall for longer. Neither they nor a holder is worth much alone. Together they are fifty times cheaper.

## The design

- **The node holds twice a version's recent peak, less what the processes hold.** So it need not know which version serves, and a move of modules draws on the reserve as a rollout does.
  It is sized by resident memory and not by `--module-memory-mib`, so small programs on a shared host reserve nothing.
- **Each block is `MADV_FREE`.** A reserve that the node gave up on reading the pressure would be too late for a fast allocator.
- **The node watches resident sizes,** and keeps 64 MiB free while a process grows. A process cannot ask for memory ahead, since an `open` is the user's code. That lead
  is taken back after 400 ms without growth, or it would be reported during each module's wait.
- **Go's heap is advised by growing it.** Go maps each new part of its heap afresh, which drops earlier advice. So the process allocates the range once, untouched, advises it, and lets it be collected.
- **Blue frees 24 MiB every 50 ms,** by lowering its memory limit, since Go has no call that frees a part. A second collection must be prevented, or Go's scavenger frees up to 300 MiB at once.

## Results

Booking p99 in ms. The first group still waited 11 s for leases before the cut. The second has the fast cut, and other changes to routing and placement.

| load | build | the 20 s before | command to exit | worst second | to the cut, s |
| --- | --- | --- | --- | --- | --- |
| 0.5 | without | 51 | 357 | 798 | 72 |
| 0.5 | reserve and huge pages, five rollouts as the faults below were mended | 69, 79, 83, 56, 129 | 97, 84, 91, 129, 110 | 196, 224, 156, 272, 215 | 35, 40, 34, 32, 32 |
| 0.7 | without; one machine was 97% busy before it | 272 | 286 | 588 | 92 |
| 0.7 | with, two rollouts | 116, 155 | 139, 126 | 425, 262 | 37, 45 |
| 0.6 | with, four rollouts, to compare throttles | 66, 127, 104, 106 | 112, 110, 90, 127 | 295, 289, 185, 192 | 37, 34, 44, 34 |
| | *with the fast cut* | | | | |
| 0.6 | with, four rollouts, to compare exits; one machine was 80 to 100% busy throughout | 95, 109, 737, 442 | 158, 230, 580, 158 | 307, 591, 848, 279 | 26, 25, 34, 23 |
| 0.5 | `36820a9`, with this change reverted | 57 | 172 | 449 | 53 |
| 0.5 | **`36820a9`** | 53 | **74** | 126 | **24** |
| 0.7 | **the same, and the refill below** | 61 | **74** | 185 | **36** |
| 0.5 | `45bc225`, where blue stays as a standby, so **its exit is not counted** | 45 | 48 | 77 | 28 |

A later rollout's 20 s before include the end of the last. Green's CPU up to the cut fell from 6 or 7 s to between 0.4 and 0.9. The node's polling and the binary add about 0.5 s, and the exit 0.3 to 0.6.
The time to the cut is now 2 s for the managers' copies, 4 for the machines', 2 to 4 for the process to start at its share, and 12 or more for modules, most of it in their own waits.

## Under pressure

Before one rollout, two machines read a 5 GiB file and two allocated 1,750 MiB. All four lost their reserve, and nothing was killed. Where the file cache had taken its place, green still used only 0.6 s,
since those pages were backed too. The other two were cold, used 4.8 s, and put the cut at about 52 s. That run showed that the node went on counting discarded pages, so it now looks for them with `mincore`.
Before the last rollout in the table, two machines allocated 1,500 MiB and freed it. Their reserves were full again within 25 s.
No run had a cgroup's limit.

## Wrong guesses, and what lost

| | |
| --- | --- |
| The lead was first counted from the reserve's target | A reserve that was a little short freed nothing until green had already taken cold pages. It is now counted from what is held |
| Pages freed under 2 s ago were taken to be warm | The kernel reports on its own clock. The node then filled cold pages at the fast share, 17% of a core. Three slow blocks in a row now end that |
| The throttle's ramp, from 3% to half of the spare CPU | It spent most of a small start in its last seconds, at over 10%. At load 0.6, in turn, the worst second of the start was 176 and 191 ms with the ramp, and 149 and 109 with a flat 4%. **The flat share was kept**, though green was ready after 24 and 32 s, not 22 |
| Blue frees everything at once, or in steps of 125 ms ([patch](patches/release-pace.patch)) | At load 0.6 the exit's worst second was 591 and 279 ms at once, 185 to 295 in steps of 50 ms, and 307 and 538 in steps of 125. The first and last pairs shared a run with one overloaded machine, so this is weak evidence. Steps of 50 ms were kept, and the exit is still the worst part of a rollout |
| Starting all modules at once, on blue's sizes | Not built. In the planner's simulator, measuring in rounds takes 8.75 s on 20 to 100 machines (once 10), and 11 to 14 s on 8, where the slowest module alone takes 4. It would save about 5 s, and lose the rule that a module which has grown cannot overfill a machine |
| Compressing the binary | Not built. `perf` put a fetch at about 0.2 s, most of it in the node and not in the network |
| Waiting less for the slowest machine | Not changed. In the run that we sampled, with warm memory, the machines finished within about 2 s of each other |
| Moving calls away from a machine while it starts | Not built. All machines start at once, and the start is now 4% of each |

## The exact rules

These are as of ff403fc. Filling now draws on [the node's budget](background-budget.md).

| | |
| --- | --- |
| size | Twice the most that a version has held here in the last 5 minutes, up to `GOMEMLIMIT`, less what the processes hold |
| under pressure | The kernel discards it with no I/O (`MADV_FREE`), before it kills anything. The node fills it again once memory is free, and a rollout before that is slower |
| filling | Only from free memory. It takes about 15 s on an idle machine, and 1.5% of a core for some minutes on one that is over half busy |

`GOGC` is adjusted after collections, up to 100, to leave room for 32 MiB of garbage a core, or for twice the memory that holds pointers if that is more.
