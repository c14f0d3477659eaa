# A rollout that requests do not feel

**Problem.** In the benchmark, 8 one-core machines, 5 managers and a store share 8 cores at 4,100 requests/s. Booking p99 from the deploy command
to blue's exit was 5.5 times the steady p99, against a goal of 1.1. Three stretches were slow, and nobody knew why.

## Finding the causes

[A harness](patches/rollout-series.patch) ran several rollouts under one load. It recorded every request, each thread's CPU and run-queue wait, page faults
and a probe's fsync time every 100 ms, with `perf` beside it. The host was a 32-core AMD EPYC virtual machine, on Linux 7.3. Steady p50 and p99 were 9 and 14 ms.

| when | worst p50 and p99, ms | what ran, on all 8 machines together |
| --- | --- | --- |
| 1.8 s, for 100 ms | 21, 52 | Every node began its fetch in the same instant. Two managers also copied the binary a second time, since their first copies were cancelled once a majority had it |
| 2.7 s, for 100 ms | 53, 92 | Green's processes started, and opened their first modules: 300 ms of CPU |
| 6 to 7.6 s | 16, 56 | Touching the room for garbage, 710 ms. It ran after each round of measuring, and Go's scavenger spent 170 ms undoing it |
| 7.6 to 8.2 s | 21, 98 | The planner's search, 380 ms. It changed the layout, so modules were closed and 51 started again, beside 100 ms of handshakes |
| the last 200 ms | 42, 77 | Blue gave its memory back, module by module: 450 ms, all at idle priority |

Each was a short burst that took about the cores that were free. A rollout of 25 s has room for only a quarter of a second of slow requests.

Wrong guesses:

- **The disk.** The probe's fsync took 1 ms or less in nearly all those bursts. It reached 14 to 30 ms, with a p99 of 50 to 90, only while something else wrote over 100 MB/s.
  Later tries therefore ran on tmpfs, and the final comparison on a disk.
- **Idle priority hides work.** It hid neither the touching nor the exit, most of which is in the kernel. This one does not preempt its own code. [Real machines](cpu-quota.md)
  had another reason.
- **The cut, and green's cold caches.** The two seconds after the cut had a p99 of 10 to 30 ms.
- **The harness.** It compiles everything before the traffic starts.

## Options

Other work shared the host, and with no rollout at all a second's p99 ranged from 15 to 37 ms. So an option was kept where the profile showed work gone, or a burst flattened.

| option | result |
| --- | --- |
| [Throttle](cpu-quota.md) green's start and blue's exit | **Kept.** With the next five rows, on tmpfs: a ratio of 1.05, and a worst second of 2.2 |
| Touch once, 2 s after the last module has opened, in 300 steps | **Kept.** It takes about 1% of a core for 6 s, and readiness no longer waits for it |
| Free blue's memory once, just before it exits | **Kept.** Leaving it to the exit is one burst that no signal can stop: that second had 21 and 89 ms. Freed first and throttled, it had 11 to 21 in nine rollouts, and 69 in one with an early throttle |
| Keep blue's layout, with no search | **Kept.** It gives up a regrouping that looked free, of 2% or more, which one rollout in three had taken. The usual review still finds the large gains |
| A machine takes the binary in at 4 MiB/s, not 16, and starts its writes without waiting for them | **Kept.** The nodes' extra CPU fell from about 40% of a core to 15. It adds 2.7 s to each wave, so a manager now sends to 20 machines, not 4 |
| Let the last managers finish their copies | **Kept.** It saves two copies of five |
| Work up to the throttle's share, and stagger the fetches over 500 ms | **Kept**, though neither could be told from the noise alone. A first ramp began again with each round of modules, and put the cut at 58 s, not 42, at full memory |
| The binary at 16 MiB/s in steps of 32 KiB, and the old one deleted bit by bit ([patch](patches/rollout-first-tries.patch)) | Not kept. The wake-ups took the managers from 40% of a core to 70, and p99 in those seconds was no better |
| A throttle that polls each millisecond (the same patch) | Not kept. It cost each node 4% of a core |
| All of green at idle priority ([patch](patches/rollout-idle-and-slices.patch)) | Not kept. See below. Coming back needs a privilege, and on a full machine green could not even answer its node |
| Slices of 1 ms, not 4 (the same patch) | Not kept. See below. The cut came 2 to 7 s later |
| Schedule the cut while green still starts | Not built. It would win back up to 12 s, but shortens blue's rights while a leader may be lost |

Booking p99 in the 2 s in which green's processes start, in ms, with the variants taken in turn on a busy host:

| as kept | idle priority | 1 ms slices | both |
| --- | --- | --- | --- |
| 17, 57, 32, 56, 23 | 27, 25, 29, 33, 25 | 32, 33, 28, 32, 30 | 27, 50, 41, 23, 27 |

## Result

`bench/run --only state --rate 4100 --warm-up 30s --seconds 2`, alternately, on a machine of the same kind that ran nothing else. Old is `c7ba71d`, and new has
the changes up to `8a50af8`. No request failed.

| | old | new |
| --- | --- | --- |
| p99 through the rollout, ms | 224, 41.4, 40.3 | 19.9, 23.3, 26.5 |
| p99 in the 20 s before | 38.6, 23.0, 17.8 | 19.2, 16.6, 22.1 |
| their ratio (goal 1.1) | 5.81, 1.79, 2.27 | **1.04, 1.40, 1.20** |
| the worst second, over the same (goal 2) | 8.9, 3.7, 5.0 | **2.3, 3.1, 2.1** |
| command to exit, s | 28.3, 24.3, 24.4 | 29.7, 29.9, 29.7 |

Both goals are still missed. In the steady 20 s of these six runs, the worst second was 1.2 to 2.0 times their p99, so the second goal is at the edge of the noise.
The new runs' worst seconds were 45, 51 and 47 ms, each at another time: green's last modules, blue's exit, and the wait for the cut. They were not traced. The second
in which green's processes start is still slow in most runs, at 18 to 37 ms. A longer rollout also flatters the first ratio a little, but not the second.

## A core for each machine

Five machines, each pinned to a core, had full module memory, 5,400 requests/s and a mean of 70% busy. The store had other cores. The cut came after 42 s,
with a ratio of 1.54 and a worst second of 3.4. That second showed a hole in the throttle. A module too large to measure beside others is measured alone, and its process is then
dropped. That process still counted as ready, and freed its memory at full speed. Readiness now goes by the orders.

Two rollouts after that had ratios of 1.21 and 1.68, worst seconds of 1.7 and 2.7, and cuts after 45 and 42 s. So the goal is missed there too, with no
one burst to blame: in the second, p50 rose from 8 to between 12 and 26 ms for its whole length. The host was busy. These runs came before the changes [below](#the-stalls-that-were-left), and were not repeated.

## Other workloads

One `cmd/trial` run each, at a twentieth of the memory, with the clients on the same 12 cores of the busy host. Every request was done. Latencies are the first route's, in ms.

| | p99 before | through the rollout | worst second | to the cut, s |
| --- | --- | --- | --- | --- |
| Larkspur, 12 machines, 5,000 requests/s | 51.3 | 61.7 | 137 | 26 |
| the same run, with a convertible change of schema | 37.4 | 54.2 | 82.5 | 26 |
| generated (seed 7003, 30 modules, no state), 8 machines, 2,000 requests/s, on tmpfs | 5.3 | 6.2 | 11.6 | 27 |

Larkspur's p50 swung between 11 and 33 ms outside the rollouts too, so its rows say little. Three convertible rollouts under the benchmark's load had a p99 of 14 to 20 ms.

## The stalls that were left

At 6,000 to 7,500 requests/s the ratio still ranged from 1.0 to 1.9, with slow seconds at about the 5th and the 10th. [The harness](patches/rollout-knobs.patch) got probes for
stalls, and variants that switch in a running cluster. Other work kept the host at a load of 12 to 140, and 20 s with no rollout once had a ratio of 1.18 and a worst second of 3.4.
So each cause was confirmed by a probe or a profile, and not by the ratio.

| when | cause | change | evidence |
| --- | --- | --- | --- |
| 5 s | The node waited for its new child in the kernel. That keeps Go's only processor until the monitor thread has looked twice, and it looks every 10 ms | It waits for a pidfd in Go's poller. The exec, the binary's sync and the deletion of the old one borrow a second processor | The gateway stalled for 9 to 18 ms at 39 starts of 40, and now for at most 3. That second's p99 was 22 to 28 ms in five rollouts, and 11 to 16 in five between them |
| 6 to 15 s | The throttle read a CPU clock every 4 ms, by an ordinary system call. Each [set the monitor polling](monitor-thread.md) | A raw call | The nodes used 12% more CPU while it ran, a quarter of that in the monitor itself. The saving was not profiled again |
| 10 s | The second round of modules starts a process on nearly every machine. If the throttle was in a stop it did not see that process for up to 100 ms, and never charged that time | A change wakes the throttle. A newcomer brings a stop of random length, which puts machines out of step | Green took 1.3 to 1.5 cores for 100 ms. That second's p99 was 39, 14, 22, 43, 11 and 16 ms, and in a later run 11, 11, 11, 11, 14 and 13 |
| any | A store replica turns 16 MiB of rows into a batch about every 12 s. The batch grew, that began a collection, and the collection waited for this goroutine while batches of writes waited for the collection | The batch gets its size at once, and is filled in stints | An execution trace showed 14 ms with no commit. Most seals stall for only 4 or 5 ms, and the gain is within the noise: see the table below |

Wrong guesses:

- **Rounds and the store's spacing.** In six rollouts of Larkspur at 7,500 requests/s the store never spaced its batches, and processes chose rounds in 22 reviews, all within the burst at 10 s.
  They may matter where the steady load is already at their thresholds, as in the generated workload below. That was not traced.
- **The hot key.** In steady traffic its bookings had a p50 of 6.9 ms and a p99 of 13.0, against 6.8 and 12.5 for a key never seen before. Most of the slowest 1% come eight or more
  together within 20 ms, so they share a stall.
- **The disk.** The probe's sync was slow only while other work wrote hundreds of megabytes a second. That gave seconds with a p99 of 50 to 100 ms, in rollouts or not.

| also tried | result |
| --- | --- |
| Green begins at 2.5% of a machine, and ramps half as fast | Not kept. On tmpfs the ratios were 1.08, 1.07 and 1.20, against 1.06, 1.14 and 1.03 in turn with them. It would slow a large start by seconds |
| No idle priority, or slices of 2 ms | Not kept. At a load of 73 nothing could be told apart |
| Answer a write that will lose when it arrives, from memory | Not built. Green has seen no records, which is probably why p50 is 4 to 16% higher in the 3 s after the cut. That is about 1% of the ratio |

### Result

`bench/run --only state --rate 7000 --seconds 2 --warm-up 20s`, alternately, on a disk that other work shared, at a load of 16 to 30. New is `59ffe3b`, and old is that without
these four changes. No request failed.

| Larkspur | old | new |
| --- | --- | --- |
| p99 through the rollout, ms | 17.9, 15.4, 13.5 | 21.7, 16.8, 12.2 |
| p99 in the 20 s before | 19.2, 14.0, 11.2 | 15.0, 14.8, 11.3 |
| their ratio (goal 1.1) | 0.93, 1.10, 1.20 | **1.45, 1.14, 1.08** |
| the worst second, over the same (goal 2) | 1.5, 3.0, 1.7 | **2.7, 1.4, 1.6** |
| command to exit, s | 28.4, 30.7, 31.0 | 28.4, 30.6, 28.5 |

So the ratio is still missed, and these runs cannot tell the two builds apart. The new one's worst seconds were not traced. On tmpfs at 7,500 requests/s, with 5 s before each rollout,
it had ratios of 1.06, 1.14 and 1.03, and worst seconds of 1.3, 1.6 and 1.3. There the managers' copying, the cut and blue's exit each still raised one second's p99 by about a fifth.

A generated program (seed 7003, 30 modules, keyed routes and no tables) had a best rate of 11,100. At 70% of that its cores were about 80% busy, its steady p99 was 37 ms, and the ratios were
1.40 and 2.4. Six more runs at 7,800 requests/s had a warm-up of only 14 s, and were still overloaded or recovering: the p99 before was 20 to 417 ms, and the ratios 1.09, 0.81 and 0.13 for new
and 1.13, 0.11 and 2.14 for old. They say nothing.
At 5,000 requests/s, with a warm-up of 18 s and the host at a load of 8 to 13, the worst second was better and the ratio was not:

| seed 7003 | old | new |
| --- | --- | --- |
| p99 through the rollout, ms | 10.0, 11.9, 11.9 | 11.4, 12.5, 12.1 |
| p99 in the 20 s before | 9.8, 11.5, 11.0 | 11.7, 11.1, 9.4 |
| their ratio | 1.03, 1.04, 1.08 | **0.98, 1.12, 1.29** |
| the worst second, over the same | 1.9, 1.9, 4.1 | **1.7, 1.5, 1.8** |

In the new build's last two runs most seconds of the rollout were 1 to 4 ms slower, the wait for the cut included. We do not know whether that was the host or the change.

### On an idle machine

Those medians could have meant that the changes did harm. So `fa1d1ef` and `ccf69e0` ran alternately with nothing else on the machine, by `bench/run --only state --rate 6000 --seconds 2 --warm-up 30s`. No request failed.

| | `fa1d1ef` | `ccf69e0` |
| --- | --- | --- |
| p99 through the rollout, ms | 44.1, 33.7, 80.4 | 29.1, 51.0, 28.4 |
| p99 in the 20 s before | 21.5, 27.3, 114 | 24.3, 46.4, 20.3 |
| their ratio | 2.05, 1.23, 0.70 | 1.20, 1.10, 1.40 |
| the worst second, over the same | 3.2, 1.7, 1.0 | 2.0, 1.5, 1.8 |

They show no harm, and the ranges overlap too much to show a gain. Each side had a run that was slow throughout. In both quiet runs of the new code, the second of the deploy command is the worst or
as bad as any, at 50 and 37 ms. That is when five managers take in the binary on the store's disk and cores, and it is the first thing to trace next.

## What makes a small burst large

[The harness](patches/rollout-lift.patch) now logs the store's seals, flushes, compactions and slow syncs. Its `lift.py` compares the stacks that run beside the slowest 1% of bookings with those at other times.
The rate was 6,300 to 7,000 requests/s. Other work on the host's other cores moved booking p50 between 13 and 29 ms from one minute to the next, so CPU is the firmer evidence.

| when | extra CPU, % of a core | what ran |
| --- | --- | --- |
| 0.5 to 2 s | 25 to 50 | The managers' copies. In four rollouts these seconds had the p50 and p99 of those before them |
| 5 to 6 s | 40 | Green's processes, and its first modules |
| a second between 10 and 12 s | 40 to 65 | The second round of modules: page faults were half of it, and handshakes a quarter. It runs in the same processes. The throttle's share had grown while the first round slept |
| 15 to 24 s | 10 to 35 | Touching the room for garbage |
| 2 s after the cut | 40 to 60 | Blue's exit, nearly half of it in `madvise` |
| just after that, and at other times | 100 | The planner's search, for half a second. Booking p99 went from 25 to between 31 and 35 ms |
| each 12 s, in each replica | 30 to 70 | A seal and its flush, or a compaction. Beside the slowest bookings they ran 2.5 to 5 times as much as otherwise |

Most of these are about 6% of the machine. What made them large was that a booking is several store batches and many hops, and two rules answered each burst by waiting longer: the store's spacing, which followed
the last 250 ms, and rounds, which followed the last 100. When both acted, p50 went from about 20 ms to between 35 and 58. Both now follow a mean.

Wrong guesses:

- **A journal commit at blue's exit.** This file system has no journal, nothing is deleted then, and the probe's sync took 1 to 3 ms. The log's files are already written ahead and reused.
  Syncs of over 10 ms came only with tens or hundreds of megabytes of writes or discards, which were other work's. The exit of 186 ms did not come again.
- **A second process.** Only an isolated module gets one.
- **The hot key**, again: its p99 was 30 ms, and a new key's 29.

| option | result |
| --- | --- |
| [Space the store's batches sooner, and by a mean](store-cost.md#the-second-pacing-came-too-late) | **Kept** |
| Seals, flushes and compactions rest up to 12 times as long as they work, not 4, 0 and 3. Writing a log file ahead rests too | **Kept** on the evidence of the stacks. Its latency was not measured alone |
| A routine search rests four times as long as it works, until anything changes or waits for it | **Kept**, and not measured alone. A lower priority was not built: on full cores it would hold up repairs |
| The throttle begins at 3%, not 5, ramps half as fast, and counts only the time spent at its limit | **Kept.** Over four rollouts each, p50 rose by about 12% in the second round and 14% at the exit, against 25% in both. That variant ramped a little more slowly still. A rollout takes 1 to 4 s longer, and by the budget's arithmetic a large start up to 5 s |
| Upload at 32 MiB/s, and copy to the other managers at 8 | Not kept. There was nothing to gain |
| Ask the kernel for short slices for the store's threads | Not tried |

### Result

`bench/run --only state --rate 5500 --seconds 2 --warm-up 24s`, alternately, on a disk, at a load of 10 to 13. New is `62982b6` with the 2 ms rule of `165a2d2`. Old is `62982b6` without the four kept changes, so both have the
new rounds. There was time for only two pairs. No request failed.

| | old | new |
| --- | --- | --- |
| p99 through the rollout, ms | 50.5, 47.6 | 36.1, 50.3 |
| p99 in the 20 s before | 23.5, 33.0 | 32.4, 34.2 |
| their ratio (goal 1.1) | 2.15, 1.44 | **1.12, 1.47** |
| the worst second, over the same (goal 2) | 3.2, 2.5 | **1.8, 2.4** |
| command to exit, s | 31.1, 31.1 | 34.0, 33.7 |

The ratio is still missed, and the second pair shows no gain. The new steady p99 was the higher in both pairs, which flatters the ratios; whether that was the host or the longer interval is not known.
The new worst second was the 30th in both runs, at about the cut, and was not traced.

At 7,000 requests/s and a load of 18 to 37, the cores were overloaded. Old had a p99 of 83, 69 and 94 ms after 62, 49 and 64. With the first rule for spacing, new had 85 and 82 after 83 and 71. That is no gain, and it led to the milder rule.

### With nothing else on the machine

Two questions were left: whether the new spacing raises the steady p99, and whether rounds and spacing still enlarge the bursts. No request failed in any of these runs.

`744004d` ran alternately with the same code and the old spacing, at 5,800 requests/s:

| | old spacing | new |
| --- | --- | --- |
| p99 in the 20 s before, ms | 39.5, 39.7, 17.3 | 25.6, 18.3, 18.3 |
| p99 through the rollout | 92.5, 43.7, 34.4 | 49.8, 30.0, 31.4 |
| their ratio | 2.34, 1.10, 1.98 | 1.94, 1.64, 1.72 |

So it does not flatter the ratio: both figures are lower, and the goal is still missed. Then it ran side by side, on one disk, with [a variant](patches/rounds-later.patch) whose rounds begin at 88% busy, not 83, and whose longer spacing begins at 87, not 80:

| 6,000 requests/s | as it is | later |
| --- | --- | --- |
| p99 before, ms | 28.9, 23.4, 25.1 | 28.6, 22.3, 23.6 |
| p99 through the rollout | 51.8, 32.2, 36.3 | 47.8, 30.2, 43.0 |
| best rate without state, one core a process | 14,865, 14,355, 14,491 | 16,228, 14,958, 13,365 |

They cannot be told apart, and the variant was not kept. In most of these runs the 13th or 14th second was the worst. We guessed at green's handshakes, which come once it is ready and no longer throttled. `perf` showed otherwise: those come
3 s later, and are 2% of the CPU. The slow seconds are the second round of modules, at 7 to 8% of the CPU for 2 s, which is the throttle's share by then.

What is left has no one cause. At 70% of the best rate these cores are already about 80% busy, because a lighter load shares fewer wake-ups, and a booking waits some fourteen times for one of them. A rollout adds 2 to 8% of the CPU for most of its
length. A smaller share would make it longer, which flatters the ratio and helps nobody.

## The exact rules

These are as of ff403fc. [One budget](background-budget.md) has since replaced the shares and the paces of copying.

| work | pace |
| --- | --- |
| copying the binary | 16 MiB/s to a manager. A machine begins at 2 MiB/s, and reaches 16 after 48 MiB. A manager sends to 20 machines at once, and a machine to 4. A first binary has no limit |
| placing green | none, if blue's layout was chosen for traffic and is still legal: green keeps it |
| starting green, and opening its modules | 4% of the machine for the first 0.4 s of CPU, rising to half of the CPU that is spare. A machine under 35% busy gives the difference at once. However busy it is, the limit rises to all of it in 90 s of being held to it |
| touching green's memory | it comes from the node's reserve, in huge pages, and costs about 0.1 s of CPU for each GiB, against 3 s |
| touching green's room for garbage | at 5% of a core, once its modules have opened |
| blue's exit | as green's start, but within 30 s. It frees its memory in steps over up to 4 s, and the node takes each back for the reserve |

The node keeps these shares by stopping and continuing the process, so `ps` may show it as stopped, for up to 100 ms at a time. Each start, round of modules
and exit begins with a stop of random length, so that machines work out of step. A green that runs all its modules is never stopped.
