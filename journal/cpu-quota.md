# Idle priority does not hide green

Most of the work that is throttled here was [later removed](warm-memory.md), with huge pages after all, and the shares were replaced by [one budget](background-budget.md).

**Problem.** On real one-core machines at half load, booking p50 doubled and p99 tripled while green opened its modules, though it did so at
idle priority. [We had blamed](real-machines.md#the-rollout) the host's page faults, and had written off a duty cycle after one trial in which
several things changed together.

## Two machines and an echo

[A probe](patches/quota-probe.patch) sent 1,500 echoes a second to a one-core machine, which also did one thing at idle priority. The p99 of
each 2 s, on the quieter of two such machines:

| beside the echo server | p99, ms | it took |
| --- | --- | --- |
| nothing | 3 to 4 | |
| an empty loop | 23 to 25 | |
| the loop, 1 ms on and 1 ms off | 4 | |
| the loop, 5 ms on and 5 ms off | 5 to 7 | |
| touching 1,500 MiB | 24 to 27 | 9.9 s |
| the same, 1 ms on and 1 ms off | 4 to 6 | 16.8 s |

A loop that touches no memory did as much harm as the page faults, so they were not the cause. The figures fit a CPU quota: the host gives
the machine one core's time in each 100 ms, its own work on the machine's packets is charged to that too, and a guest that is never idle is
stopped for the last quarter. We could not look at the host. A container with a CPU limit is stopped in the same way.

## The throttle

So the supervisor stops and continues a starting process in slices of 4 ms ([now 3](quiet-rollout.md#what-makes-a-small-burst-large)), and gives it a part of the CPU that the machine has spare. Signals
were chosen since a module's `open` is the user's code and cannot be paced from inside, and a cgroup needs a delegation that a node may lack.
The share also grows with time, so that a full machine is ready in the end. [Two flaws in it](quiet-rollout.md#the-stalls-that-were-left) were found later.

Six rollouts in one run, on 16 machines at full module memory and 3,336 requests/s, with the share chosen by the version's number
([patch](patches/throttle-shares.patch), [report](runs/16-machines-throttle.json)). No request failed.

| share of the spare CPU | booking p99, command to exit, ms | the 20 s before | to the cut, s |
| --- | --- | --- | --- |
| no limit | 99, 106 | 107 (still settling), 49 | 40, 29 |
| a third | 68, 71 | 45, 50 | 52, 44 |
| 0.55 | 63, 78 | 63, 71 | 47, 33 |

While modules opened, p50 and p99 were about 60 and 125 ms with no limit, and 33 and 60 with either share. A half was kept, as the quicker.

## What did not help

- **Other slices.** We suspected the signals themselves, so [a second run](runs/16-machines-slices.json), on slower hosts, tried 4 and 16 ms
  ([patch](patches/throttle-slices.patch)). The throttle cost the node 1 to 4% of its core, and green 6 to 8 core-seconds either way, most of it the host's first touch of its memory.
  With 4 ms, p99 went from 79 to 122 and from 105 to 129 ms, and with 16 ms from 69 to 111 and from 71 to 116. A third of the spare CPU and a later deadline
  gave 66 to 125 and 75 to 84, with the cut at 74 and 66 s. The hosts' noise is larger than any of these differences.
- **Huge pages.** They halved the CPU of touching memory in the probe, but each fault then took several milliseconds that nothing can
  interrupt. The second run of each share above had them on for the whole machine, and was no better.
- **Giving blue's memory back slowly.** The worst second of most rollouts is one or two after blue has exited, with echoes 2 and 4 s later. The exit
  itself did not show in the probe. The period is that of the kernel's free-page reporting, which hands freed memory to the host. Releasing 1,500 MiB at once
  gave three slow seconds, at 300 MiB/s five, and at 150 MiB/s five or more, all of 12 to 36 ms. A machine without a balloon device should not have them.
