# One budget for a node's background work

**Problem.** On real one-core machines a deploy was what broke the service. [The throttle](cpu-quota.md) raised green's share with the square of the time, to the whole machine at 90 s, whatever requests felt.
The fetch, the reserve's refill and idle priority each had a pace of their own, and took each other for load. At 0.9 of peak, 24081e0 failed 914 requests in a rollout, and booking p99 went from 275 ms to 10 s.

Unless it says otherwise, every figure is from 20 one-core virtual machines running Larkspur at full memory. The hosts were noisy, and drifted: at 0.75 of peak, the steady p99 ranged from 115 to 300 ms within half an hour.

## The design

- **One debt.** Every kind of work charges its CPU, and all rest while the node owes any. So the sum is bounded, and not only each part.
- **A tenth of the spare CPU.** A queue grows as one over what is spare, so this aims at about a tenth more queueing at any load.
- **Queueing can only lower it.** A second's mean queueing swings by more than the 15% that is allowed, so a share that rose until requests felt it would always miss the goal.
- **An overload is absolute.** A comparison with the usual queueing alone would take a lasting overload for usual.
- **Idle cores are used whatever requests feel.** A version that crashes or hangs makes long queues too, and must not keep out its own fix. For one that spins there is `deploy --urgent`.
- **The serving version may regroup while a rollout waits.** A rollout freezes placement, and a bad layout may be the overload's cause.

Three things are not held to it. A stopped process gets a slice each second, or each 150 ms while it leaves, since a longer stop would break its connections and its deadlines. Pages that were just freed are charged but taken
at once, since they cost fifty times as much later. A green that runs all its modules is charged but never stopped, so its last dials keep [their own spacing](choosing-peers.md#the-crowd-at-an-owner).

## Where the CPU went

In `perf` of 24081e0, clearing pages was 1.4 s of the 1.8 s that green used in its first 30 s. No other function took over 50 ms. A page that the hypervisor must supply costs 3 to 7 ms for each MiB, and a warm one 0.25.
So the question was why green got cold pages from a node with a reserve.

| cause | change | what it gained by itself |
| --- | --- | --- |
| A busy machine filled its reserve in small pages. They seldom merge into a huge one when they are freed, so green took cold ones all the same | Only huge pages, with the budget in the same run | The first 400 MiB had cost about 1 s on most machines. Green's whole start fell to 0.3 to 0.6 s where the reserve was full |
| The reserve began to fill only once the first version served, at half speed | It follows that version as it starts, at full speed while nothing is served | It held 1,610 MiB when traffic began, not 1,250. With the next row, the cut at 0.75 of peak came after 30 s, where it had not come in 100 |
| The machines with the coldest memory set the time, while the others had nothing left to do | A machine also uses the CPU that the balancer frees on it | Not measured apart from the row above. Such a machine reached 10 to 18% of its core, not 3 |
| The planner waited 5 s for a measurement, and then every idle machine dropped its modules to make it. On a slow fleet most memory was touched twice | It waits while the measuring machine is slowed, and empties as few machines as it needs | In the simulator, 169 module starts in place of 217 with half of the machines slowed, and 172 in place of 191 with none. The first change alone did not end it on real machines; with both, no machine dropped a module in nine rollouts |
| After a rest of 400 ms the reserve took back the pages that it had freed for green. Green touched cold ones, which cost it another long rest | The lead stays free while green is stopped, and small modules are prefaulted too | Not measured apart |

A machine's CPU for one rollout at half of peak, against a roofline of 0.3 s:

| | green's start, median machine | to the cut |
| --- | --- | --- |
| the old throttle | 0.6 to 1.0 s, and 1.6 s in another run | 38 to 70 s |
| the budget, with a full reserve | 0.45 to 0.48 s | 24 to 36 s |
| the budget, with `--no-memory-reserve` | 5.2 to 5.6 s | 107 s, and 92 s after the one before had ended |

The fetch adds about 0.2 s, and blue's exit 0.4, most of it in clearing the same memory again for the reserve. About 5% of blue's memory is lost to the hypervisor on the way, and costs up to 0.5 s to get back.
So a warm rollout is still over three times its roofline.

## Results

Each cell is one run with three rollouts, with `--standby 0s`, so that the exit counts. Old is e26c390, and new is 479d325. Latencies are a booking's p99, in ms. The first two rows give the median second, and a worst 10 s is the mean of its seconds. No request failed in any rollout.

| | old, 0.5 of peak | new, 0.5 | old, 0.75 | new, 0.75 |
| --- | --- | --- | --- | --- |
| p99 outside rollouts | 76 | 74 | 94 | 96 |
| p99 in them | 85 | 86 | 137 | 115 |
| p99 of each whole rollout | 108, 92, 98 | 128, 105, 104 | 170, 175, 198 | 142, 144, 171 |
| p99 of the 20 s before each | 89, 116, 71 | 89, 445, 70 | 129, 127, 122 | 90, 114, 104 |
| the worst 10 s outside | 127 | 210 | 154 | 128 |
| the worst 10 s in them | 145 | 152 | 195 | 172 |
| to the cut, s | 70, 46, 38 | 36, 24, 29 | 55, 45, 37 | 34, 33, 40 |
| longest hold, ms | 6, 9, 7 | 6, 8, 16 | 7, 13, 6 | 9, 11, 14 |

**The goal of 1.15 is missed.** The median second is 1.16 and 1.20 times the steady one, and the whole rollout's p99 is about 1.5 times, where these runs cannot tell new from old. The worst 10 s, the hold and
the cut meet their goals. So on a fleet with room the gain is time, and at 0.75 perhaps a sixth of the p99. A share of a twentieth might reach the goal, at twice the time, and was not tried.

Two earlier runs at 0.75, before the last changes to the planner, met slower hosts and reserves that were partly cold. They cut after 36 to 87 s, and held for up to 103 ms. The old code between them cut after 32 to 66 s,
held for up to 153 ms, and had a worst 10 s of 1,817 ms, against 395 and 625.

At peak the hosts were by then overloaded with no rollout, at a p99 of 1 to 4 s. The old code cut after 43 to 66 s, with a median second of 1,043 ms. The new code waited, and cut after 154 s, with 546 ms.
Neither failed a request in a rollout, and the two runs met different hours, so they show only that it waits.

With no reserve at all, the start was safe: 67 to 116 ms, after 60. The exit was not, at 230 to 320 ms, though it used almost no CPU. Nothing then takes the freed pages before [they are reported](free-page-reports.md).

**Many nodes on one host.** Each node was given all of the host's cores, and took its least share of all of them. A node now claims the host in proportion to its part of the host's work. With 38 nodes on four
cores of a loaded host, p99 went from 56 to 313 ms in a rollout of 24081e0, and from 128 to 117 with the budget, whose cut had not come after 50 s. That is one run each. It was not repeated with 300 nodes.

**A small program.** Of the 8.5 s to its cut under `up`, 5 were the binary arriving at a fixed 2 MiB/s, which `deploy` showed as measuring. An idle machine has no limit now, and the cut comes after 1.1 s.

## Wrong guesses, and what lost

- **Freed CPU without a bound.** At peak, a slow machine kept taking what the balancer freed until its peers were saturated. It then no longer counted as slowed, the cut left it behind, and p99 reached 5 s. It now takes only what is
  spare beyond 30%.
- **No prefaulting,** with the throttle's slices as the only pace. Its one run was disturbed, and showed neither a saving nor a cost, so prefaulting stays.
- **Not built: starting a few machines at a time.** The fleet's work is the same, and the balancer already moves calls from the slowest machines.
- **Not built: fetching ahead of the deploy.** The fetch is a fifth of the work, and takes 3 to 6 s.
