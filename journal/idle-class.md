# A rollout in the idle class, and its cost on a large fleet

**Problem.** Booking p99 through a rollout at peak was [1.17 to 1.30 times](rollout-phases.md) that of the 20 s before, and its worst second up to 2.8. The goals are 1.1 and 2.
The budget kept the work to about 2.5% of a core, but requests queued behind each turn of 3 ms or more. A ready version's handshakes were not paced at all.

## The design

Starting and leaving processes run as `SCHED_IDLE`, whole. The class had been dropped [twice](starting-modules.md), and each reason now has a rule.

| danger | rule | not chosen |
| --- | --- | --- |
| A starved thread holds one of Go's processors, a runtime lock or `mmap_lock` | Only a process that serves nobody is in the class, with all its threads. The node never is | Idle threads in the node, for the fetch and the reserve. They share those locks with the gateway |
| Leaving takes a privilege | The node tries it once on a thread of its own, and otherwise does without the class. The systemd unit grants `LimitNICE=+0` | `cpu.idle` needs a delegated cgroup. An autogroup's niceness counts only in the root cgroup |
| Subprocesses inherit it | They also inherit a mark in `RLIMIT_LOCKS`, which Linux does not enforce, and the node finds them by it | A process group or a walk of children misses a daemon |
| The version starves | It leaves the class when under 5% of the machine is idle, or the work is urgent | A first rule left the work's own CPU out. An owner of keys could then have fallen behind a fleet's handshakes |

**The budget stays.** We hoped to delete it. But a [CPU quota](cpu-quota.md) counts idle work too, so the scheduler can order the work and cannot bound it.

## Result on the rig

Twenty machines ran at peak, with `--packet-us 80 --standby 5s` and a ramp of 22 s. Old is c52af5d, and new is that with all the changes in this entry. They took turns on a virtual machine
that ran nothing else, though its host was shared. There was time for two pairs, not three. No request failed. Latencies are a booking's p99, in ms.

| | old | new |
| --- | --- | --- |
| the 20 s before | 60, 66 | 61, 77 |
| through the rollout | 103, 83 | 57, 60 |
| their ratio | 1.70, 1.27 | **0.93, 0.78** |
| the worst second, over the same | 6.1, 3.1 | **1.2, 1.9** |
| through the rollout, over the median second before it | 1.76, 1.52 | 1.03, 1.21 |
| the median second: before, fetch, start, cut | 58, 60, 66, none; 55, 60, 62, 124 | 55, 57, 54, 61; 49, 57, 50, 60 |
| the worst 10 s, as the mean of its seconds | 171, 104 | 58, 82 |
| command to cut, s | 74, 48 | 50, 68 |

Both new runs had a slow second before the deploy, which flatters their ratios, so the fifth row is the fairer. In the second, that disturbance went on for 5 s into the fetch.
The traffic ended 70 s after the command, so the first old run has no cut, and the second new one no exit. The first old run also met memory that had never been touched.
The class was not timed by itself again; its one earlier run gave 1.03.

We had expected the cut's second to need warm caches and pools. In `perf` on five machines, green used no more CPU in its first second than later. So nothing was warmed.

## Real machines

**The first runs showed no gain.** On 20 one-core machines at peak, a build with the class had ratios of 1.7 and 1.95, and v0.6.0 had 1.3 to 1.5. One of those two runs met [a bug](bugs/prefault-fills-the-machine.md).
Hosts that are 70% busy stall for their quota, and every second second was slow with no rollout. On 156 two-core machines the ratio was 1.24, and the p99 of 116 ms was level with the floor's 113.

`perf` on two of the one-core machines showed green using 0.45 and 0.9 s. The node's own overhead, which the budget is not charged for, was up to 0.3 s for the reserve and 0.15 s for the throttle.
If the reserve was looked at between giving a step and the process's taking it, it took the pages back, and then saw growth and polled every 12 ms. Given pages now count as the process's at once.
A slot that began over 10 s after the fetch also hashed the binary again, unpaced. Neither fix was measured alone.

With all of these changes and others (3b5e9a9b), two runs on 20 one-core machines had a p99 of 156 ms after 137, and 127 after 122. Those are ratios of 1.14 and 1.04, with worst seconds of 2.7 and 1.5.
On 20 two-core machines the ratios were 0.81 and 1.27, and v0.6.0's was 1.13. So the goal was met in two runs of four, and the hosts' noise is as large as any gain.

## What grows with the fleet

| change | what it gained by itself |
| --- | --- |
| A connection delays its first acknowledgements, and sends its greeting with the end of the handshake | It opens in 6 segments, not 11 (`BenchmarkOpen`). Its CPU is still about 0.9 ms at each end, on a busy host |
| A version that is not ready has its peers listed once in 3 ms for each machine | With 600 imitated machines that started over 20 s ([patch](patches/staggered-starts.patch)), each got 23 lists, not 30, and 6.6 KB/s, not 11.3. One run each, with a leader that was short of CPU. A pair on two cores gave 5.7 and 6.8 KB/s |
| A node pings each manager about every 12 s | Not measured. A countdown was the first call to a follower for hours. It could meet a dead one, and large test clusters delay a packet on a path that has been idle for 30 s |

The hold was 22 ms on 156 machines, and was not measured on 600. Its protocol is unchanged. Four followers need about 24 ms to answer 600 gateways once, so the goal of 20 probably needs nodes to relay countdowns.
Links that outlive versions were not built, for [the old reason](full-size.md#what-still-grows-with-the-fleet). An owner's handshakes now run in the idle class.
