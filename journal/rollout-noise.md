# What is left of a rollout's tail

**Problem.** After [the bursts were flattened](quiet-rollout.md), booking p99 through a rollout was still 1.0 to 1.9 times the steady one, against a goal of 1.1. We tried five more designs, and
measured the same ratio with no rollout. **None of the five was kept.**

[The harness](patches/rollout-turns.patch) changes settings in a running cluster: Larkspur with state, on eight one-core machines that share 8 cores and one disk of an AMD EPYC virtual machine.
It makes one rollout after another, each of a binary with a new hash. Rollouts ran on machines with nothing else on them, and turns of 3 s beside other work. No request failed in any run that is quoted here.

## Where it goes

`perf` through one rollout at 6,000 requests/s, whose ratio was 1.5. Steadily, 2 of the 8 cores were idle.

| when | extra CPU, % of a core | that second's p99, after 27 ms |
| --- | --- | --- |
| the managers' copies | 25 | 33 to 36 |
| green's first modules | 6 to 26, and 5 for the throttle's own polling | 25 to 36 |
| its second round | 45, beside 15 for a compaction | 67 |
| the wait for the cut | 10 | 24 to 39 |
| the cut, and blue's exit | 15 to 36; and 17 in rounds, which it set off | 39 to 62 |

Probes in eight more rollouts found no append to the store's log of 10 ms or more, and no commit over 13. So the disk is not the cause.

At 7,000 requests/s, each of a booking's four writes took about 3.0 ms: 0.9 waiting for its batch, 0.2 to decide it, 1.1 to commit it, of which an append is 0.5, and 0.8 on the way.
With a batch each millisecond the wait was 0.4 ms, and the booking no faster.

## Options

| design | result |
| --- | --- |
| **Huge pages for green's memory**, since page faults are the largest part of its start | Touching 1 GiB took 0.57 to 0.60 s in small pages, and giving it back 0.15. In huge pages it took 2.7, 0.07 and 1.3 s, and 0.007. One fault stalled for 8 ms, against 0.5. Probably the hypervisor had to supply those pages. Not built into the product |
| **Short slices for the store's threads**, so that they preempt | Four turns each at 7,500/s: p99 24 to 58 ms, against 29 to 45. With the nodes' too, 53 to 77. A niceness of -10 as well gave 25 to 60 |
| **No idle priority**, or **no rounds and a fixed spacing** | Ratios at 5,800/s were 1.66, 1.08, 1.06 and 1.06, and 1.09, 1.01, 1.59 and 0.96. Unchanged, they were 0.99, 1.40, 1.09 and 0.95 |
| **A flatter start and exit**: half the least share, a third of the ramp, and rounds that come later and do not trust a new process's first reading | See below. It took 10 s longer, and was no better |
| **Answer a blind write that must lose as it arrives**, since green has seen no records | With all guesses forgotten, booking p50 went from 17.9 to 20.4 ms. With early answers it was 20.0, and with those alone 16.6; the median turn's p99 was 44, 49, 46 and 38. So the saving is within the noise of 11 turns each, and it needs a second way to read the store |

Nine rollouts each, alternately in three clusters, at 6,000 requests/s, with 12 s before each:

| | as it is | flatter |
| --- | --- | --- |
| ratio, in order of size | 0.29, 0.73, 1.07, 1.14, **1.16**, 1.20, 1.22, 1.24, 1.36 | 1.08, 1.16, 1.19, 1.19, **1.19**, 1.26, 1.40, 1.54, 1.80 |
| p99 through the rollout, ms: median (range) | 25.5 (20.6 to 33.5) | 26.6 (24.2 to 36.9) |
| command to exit, s | 30 to 34 | 41 to 51 |

Wrong guesses:

- **A smaller least share alone** changed nothing, not even the rollout's length. The share also grows with the time for which green has been held to it, and a smaller share makes that time longer. The flatter design squares that term.
- **That a cluster's first rollout is the worst.** In four clusters its ratio was 0.99 to 2.11, against 0.95 to 1.66 for later ones, but in four more it was clearly worse only once.
  The first on a fresh virtual machine did have a second of over 200 ms in three machines of four, one of which was overloaded already. We suspect memory that the hypervisor has never supplied.
- **That rounds save CPU with state.** At 8,300 requests/s a request took 795 µs without them, and 816, 819 and 797 with rounds of 0.5, 1 and 2 ms. They cut a quote's p99 from 33 to between 21 and 29 ms, and raised a booking's p50
  from 25 to 27, 31 and 38. At 9,200 every setting was overloaded in some turn, with a core's worth of CPU idle.

## The ratio with no rollout

The benchmark's own windows, at 6,000 requests/s, with a sleep of 31.5 s in place of the deploy command in every other turn. This machine was slow, and its steady p99 of 27 to 69 ms shows that the rate was near its limit, not at 70%.

| nine of each | no rollout | a rollout |
| --- | --- | --- |
| ratio | 0.84, 0.93, 0.94, 0.97, **1.03**, 1.06, 1.07, 1.12, 1.32 | 0.35, 1.06, 1.06, 1.14, **1.28**, 1.32, 1.61, 1.62, 1.70 |
| the worst second, over the same | 1.1 to 1.4, and once 2.4 | 0.6 to 2.9; over 2 four times |

So one run's ratio is good to about a fifth, and two runs of nine missed the goal with nothing happening. But noise does not explain the miss: near full load, a rollout does raise p99 by about a quarter.

One lead was not followed. The 20 s that began 5 s after a rollout had a median p99 of 39 ms, and those a minute after one 36. A new version may stay slower for a while, as its heap grows or the planner moves it.
