# How far a one-core machine can go

**Problem.** The goals ask for a short tail and little CPU, on hosts whose speed varies by a factor of two from day to day. We needed to know how much was left to gain.

## The wrong guess

Our first roofline was arithmetic on one profile. A machine spent 1,050 µs on a request: 550 in the network's tunnel and interrupts, 155 in the modules' work, 210 in the kernel for our processes, and 135 in our Go code.
We counted 11.6 packets as the least that the call graph needs, measured 11.3 to 12.6, and concluded that little was left.

That took our own design as given. It assumed TLS streams, a store proxy in the node, and a leader that answers most writes. So it could not show what another design would reach.

## The measured floor

[The floor](../bench/floor/README.md) sends the same messages and does the same work with no runtime, and designs take turns on the same hosts.
On twenty machines at 0.75 of peak, a design like ours had a booking median of 44 ms. With datagrams and a follower that answers, it had 34, and without a separate gateway, 29.
That led to [datagrams](datagrams.md) and the changes to [writes](write-latency.md).

| the floor, with `udp,chain,wait=2ms` | load | booking p50, ms | p99 | packets a request | machines' CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 20 machines of one core, two runs | 0.75 | 30, 34 | 148, 83 | 10.3 | 1,954, 1,759 |
| 160 machines of one core | 0.5 | 26 to 28 | 68, 124 | 11.5 | about 2,150 |
| the same | 0.75 | 32 to 35 | 132 to 135 | | about 1,900 |
| 600 machines of two cores | 1 | 39 | 110 | 11.0 | 1,785 |

So on these hosts even a program with no runtime misses a p99 of 50 ms. They stall a machine that is over about 70% busy, and their own agent takes a burst of CPU every 2 s.

## Where our request's CPU goes

`perf` on twenty one-core machines at 0.75 of peak, in one run of each.

| µs a request | `24081e0` | `0e43d8e` | can the runtime change it? |
| --- | --- | --- | --- |
| the modules' own work | 302 | 298 | no |
| our Go code in the program's processes | 308 | 272 | yes |
| our Go code in the node | 202 | 156 | yes |
| the kernel in our processes | 284 | 249 | only with fewer messages |
| the network's tunnel | 477 | 468 | only with fewer packets |
| the rest of the kernel | 238 | 221 | the same |
| all | 1,814 | 1,665 | |

The floor's Go code takes about 150 µs, against our 428. That is most of the gap that is left, which is about a fifth of the floor's CPU.
The profile is flat: a function takes 0.5 to 1 µs, probably because its code and data have left the caches between one request and the next. So we tried what helps cold code.

| idea | gain by itself | kept? |
| --- | --- | --- |
| Profile-guided optimization | 0 to 2% | No. It is within the noise, and every user's build would need a profile |
| Huge pages for the code and the heap ([patch](patches/huge-text.patch)) | about 1.5% | No. It is within the noise, and costs memory in each process |
| `SCHED_BATCH`, so that a woken process does not preempt another | about 2%, in one run | No. One run cannot tell that from noise |
| Touching the hot code before a request needs it | none | No |

## What is left

- **The separate gateway** costs about 140 µs and 5 ms in the floor. It is what lets clients' connections outlive a version.
- **Packets** rose from about 11.1 to 11.7 or more during the later work. We suspect the tighter bound at which a call leaves a backed-up partner (`30786e8`), but have not checked.
- **A relay** through which a machine sends everything would let more messages share packets, but adds a hop to each. By arithmetic it gains about 10% of the CPU and lengthens a booking by half. It was not built.
- **A rollout** still raises the tail ([the budget](background-budget.md)).
