# Speed against the peers

Current figures are in [docs/performance.md](../docs/performance.md). Unless a line says otherwise, these runs are Larkspur's first mix
without state, on eight one-core machines that share 8 cores of a 32-core AMD EPYC virtual machine.

## Making the comparison fair

- **Weaver's groups** come from annealing, and have 2.40 remote calls a request.
- **Weaver's processes** get all 8 cores as `GOMAXPROCS`. We guessed that 2 would spare it the spinning of 14 processes, but it then served
  10,600 requests/s against 14,100, in one run each.
- **Cycles.** Weaver hangs on a cycle of components, and a workload's modules may form one. Its methods may not, so a component is one method.
- **The first harness broke under overload.** A backlog's connections used up its 20,000 descriptors, so it could not read `/proc`, and
  reported a CPU time of 0. A try is now cut short at a backlog of 5,000.
- **CPU a request is no measure of capacity** on this host. Weaver took 1,757 µs at 800 requests/s and 568 at 14,100, since waking an idle
  virtual core costs more than a call does. So the search tries each rate.
- **The first full run was not kept as the result** ([its figures](runs/bench-busy-host.json)). Its virtual cores waited 306 s for the host, against 14 s in the
  second. Placewell also stopped at 8,350 requests/s with only 6.1 cores busy: the warm-up had used half of the cores, and the planner had
  made a layout for that load. Every system now warms up at 85%, and Placewell reached 11,100 with 7.3 cores. The two changes were not told apart.
- **Our first comparison with the baseline was unfair to it.** An overloaded cluster ran beside each of its runs, and only light work beside ours. It
  was repeated with nothing else running.

## Where the time goes

We had expected the transport's lead, 10 µs of CPU a call against Weaver's 33, to carry over. It did not. The first comparison gave
12,500 requests/s, against Weaver's 7,900 through its proxy and 14,100 without, and the floor's 25,300. That lead comes from
64 callers sharing each write, and under Larkspur a connection rarely has two messages ready. `perf` at 11,000 requests/s and 628 µs:

| | share of all CPU |
| --- | --- |
| the workload's own work and hashing | 39% |
| the nodes: system calls 9, the gateway and relay 5, net/http's server 5, the rest 3 | 22% |
| the processes' system calls | 11% |
| allocation in the processes, the workload's payloads included | 4% |
| copies of local arguments | 2% |
| contexts for calls that enter a process | about 2% |
| managers and the idle store | 3% |

No function in the rest takes 1%.

## Experiments

| idea | result |
| --- | --- |
| Cancel served calls through links that are part of their structs (`internal/base/lifetime`), and look up no type to copy a slice | **Kept.** At 11,000/s, 679, 688 and 708 µs before; 652, 658 and 881 after. The last was still overloaded from its cold start, with 6.6 remote calls a request |
| Let a write wait 3 ms for others, not 0.5 | **Kept.** See below |
| Poll sockets at most once in 1 or 2 ms, as a network card moderates interrupts | Not kept at first; [later it was](#the-last-tenth-of-the-cores) |
| Shared memory for the gateway's hop ([patch](patches/shared-memory-hop.patch)) | Not kept. On one core a round trip took 20.7, 20.0 and 19.9 µs of CPU by socket, and 17.6, 15.5 and 15.1 by memory and an eventfd. The cost is the two wake-ups, which stay. That is under 1% of a request |
| A bare HTTP/1 loop in place of net/http's server ([patch](patches/lean-http.patch)) | Not kept. With no limits, timeouts or streams at all, four nodes used 51 to 56 ticks of CPU, and four beside them with net/http 57 to 61. That is 1.5% of a request, for a parser of our own on the public port. [A later design](express-lane.md) was kept |
| Hand a client's connection to the version's process | Not built. A connection carries requests of every route, and 45 to 80% of them enter on another machine. Each process would also need the ledger and the cut |
| Flush once 8, 16 or 32 KiB are queued, so that encryption and reading overlap | Not kept. An echo of 2 KiB with 64 callers on 8 cores took 9.0 to 10.2 µs as it is, and 11.1 to 13.1, 9.7 to 11.0 and 9.2 to 10.2 |
| Clone common maps without hashing their keys again | **Kept.** A local call with a `map[string]int64` of 64 KiB each way went from 643 to 178 µs. Maps were the worst of all shapes |
| Start a call's buffers at the size of the method's last message | **Kept.** A remote call with 64 KiB allocated 292 KB, and now 136 |

### Coalescing

[This patch](patches/coalescing.patch) switches a running cluster between settings every 4 s, so that all have the same placement. Another cluster
ran beside it and slowed the host, so all three runs were overloaded, and only their CPU means much. In µs a request:

| | 11,750/s | 12,250/s | 12,750/s |
| --- | --- | --- | --- |
| as it was (three turns) | 883, 833, 849 | 794, 733, 702 | 747, 683, 729 |
| writes wait 3 ms | 814 | 701 | 677 |
| the node polls each 1 ms | 867 | 751 | 732 |
| both, and processes poll each 1 ms | 859 | 702 | 675 |
| both, and all poll each 2 ms | 792 | 690 | 644 |
| each machine pinned to a core | | 695 | 727 |
| `GOMAXPROCS=2` | 757 | 695 | 761 |

The longer wait was below the turns on both sides of it in each run, by about 5%, and changes nothing until a process has a queue. Polling at 2 ms saves
little more, adds that much to each hop, and needs a goroutine that sleeps on the only P. With `GOMAXPROCS=2`, p50 fell from 343, 549 and 304 ms
to 73, 89 and 99: what limits the rate is the busiest one-core process, while the peers' processes may each use all 8 cores. The benchmark
keeps one core, since Larkspur's machines have one.

## The last tenth of the cores

The floor reaches its best rate with 7.75 of 8 cores busy, and we stopped near 7. The first cause was the planner, which a pulsed load
[misled](placement-pulses.md). With that cured, `schedstat` at 12,500 requests/s showed the next. Four processes ran 76% of the time, and all threads together waited
306 µs for a core for each 503 that they ran. So the busiest were full while 1.7 cores stood idle. A request took 2.2 context switches.

The host's speed drifts by a quarter within minutes, which had hidden small effects before. So a running cluster now changed its setting
[every 0.7 s](patches/rounds-and-bounds.patch), 18 times each. Latencies are a booking's, in the gateway, and a backlog can spill into the next setting's turn.

| 12,500 requests/s | nodes, µs a request | processes | waiting for a core | switches | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 111 | 393 | 298 | 2.4 | 9.3 | 74 |
| nodes poll each 0.5 ms | 112 | 386 | 231 | 2.1 | 8.0 | 116 |
| nodes poll each 1 ms | 98 | 392 | 176 | 1.8 | 4.8 | 123 |
| all poll each 1 ms | 101 | 379 | 111 | 1.3 | 9.9 | 37 |
| all poll each 2 ms | 91 | 365 | 48 | 0.8 | 16.7 | 32 |
| the gateway has no timeout, and does not see a client leave | 106 | 387 | 296 | 2.4 | 9.2 | 51 |
| no read deadlines on clients' connections | 110 | 385 | 288 | 2.4 | 7.5 | 100 |
| every write yields first | 111 | 387 | 287 | 2.5 | 7.3 | 69 |

So we had been wrong to drop polling at intervals, [above](#coalescing). We had judged it by CPU in overloaded runs, and its larger effect is on the tail.
The last three rows are within about 1% in the part that they touch, and the first two of them are only bounds. None was built.

Then each try of 3 s had one setting, in turn. These are the p99s, in ms, on a slow host:

| | 13,000 requests/s | 14,000, in another run |
| --- | --- | --- |
| as it was | 460, 76, 92, 137, 154 | 491, 434, 479, 245 |
| a second choice of shape | 551, 271, 130, 61, 83, 138 | 298, 229, 336 |
| that, and rounds of 2 ms in the busy processes only | | 124, 300, 348, 182 |
| that, and rounds of 2 ms everywhere | 74, 58, 45, 47, 47 | 75, 100, 85, 109 |
| that, and rounds of 3 ms everywhere | 143, 48, 42, 52, 49 | |
| that, and rounds when the CPU is short, with a slow start | | 631, 141, 165 |
| the same, with a quick start (**kept**) | 118, 60, 39, 64, 34 | |

- **The second choice.** Most of 8 machines have a shape to themselves, so calls were split by weight alone. And the choice within a shape counted all calls under way, among which
  the 2 s charters can outnumber any queue. Both now count calls of the same route. It shortened the backlog at 14,000, and cannot be told from the noise at 13,000.
- **Rounds** (`internal/transport/batchpoll`) must be everywhere: it is the others' wake-ups that keep a busy process from its core. So they go by the idle time of the cores, not by the process's own use.
- **Their start** was first too slow, and needed more reads than a node makes once it works in rounds. Then it was too eager: from 75% busy, rounds took a booking's p50 at
  9,300 requests/s from 3.5 to 11 ms, and its p99 from 14 to 25. This host is two thirds busy at half of its best rate, since wake-ups are so dear. They now start at 85%.
- **Not on a single core.** We pinned each machine to a core, as a real one-core machine is. At 10,000 requests/s, the median try's p50 was 3.6 ms without rounds and 8.6 with them,
  and its p99 29 and 30. At 12,000 they were 3.8 and 10.9, and 25 and 28. CPU fell by 3 to 5%. Probably no wake-up there can take a busy process's core while another is idle. So a process
  that can run on only one core has no rounds. Nothing here was tried on separate machines.

| also tried | result |
| --- | --- |
| `SCHED_BATCH`, so that a wake-up preempts nobody | Nothing. For nodes, processes and both, CPU was 1.004, 0.993 and 0.995 of the usual, and waiting for a core rose |
| Profile-guided optimisation of the gateway | Not kept. `BenchmarkRequest` took 9.5, 10.2 and 12.6 µs without it, and 12.1, 9.2 and 12.0 with it, on busy cores. A node's own Go code is an eighth of all CPU, and the build took a minute of CPU more |
| The collector | Not touched: its background work was under 1% of the CPU |
| The generated program | Read, and left. It is plain `Bind` and `Call` around the bodies that the peers run |

### What it came to

`bench/run --only placewell --seconds 3`, with a warm-up of 40 or 34 s, ran at `0c8e8ea` and with these changes alternately, on two otherwise idle hosts. The new code also has cheaper calls.

| best rate, requests/s | before | after |
| --- | --- | --- |
| Larkspur, first host, rounds from 75% busy | 12,020, 13,520, 12,530 | 14,270, 12,550, 13,700 |
| Larkspur, second host, at `5ddef36` | 11,620, 8,080, 10,630 | 11,870, 10,900, 9,470 |
| a generated program of 20 modules (seed 7004), on a busy host | 7,990, 7,480, 8,990 | 9,970, 9,120, 8,490 |

The medians rose by 9, 3 and 14%, and every pair of ranges overlaps. The second host's speed swung by a third between runs. Just after the last run there, Weaver served 5,540 requests/s
through its listener and 10,550 without. So the goals are still missed. The tries near the limit show rounds more clearly than the best rate does: on the first host, at 13,150 to 13,700 requests/s,
p99 was 141, 26, 28 and 176 ms before, and 36, 94, 40 and 34 after. At 3,000 to 5,500 requests/s, a booking's p50 was 2.1 to 2.6 ms before, and 2.0 to 3.4 after.

So short a warm-up may end before a pulsed load has misled the old planner. After the warm-up, the new layouts made 1.95, 1.52 and 1.81 remote calls a request. The benchmark used to
count from the start, so its earlier figures include the first, blind layout, and cannot be compared. What is left is the gateway, at a fifth of the CPU, and the two processes that run `routing`, since a third hardly fits.

## The rollout

On one host, with state, 12 machines and 5,000 requests/s, two seconds made the whole of a rollout's p99. Steady p99 was 20 ms; the second of
the deploy command had 135 to 186, and the one 5 s later 56 to 87. The cut did not show. In that first second, 17 members wrote and synced a
14 MB binary on the disk that held the store's log. Members that already hold a binary now take one in at 16 MiB/s, and sync each 512 KiB. On
[real machines](real-machines.md), each with a disk of its own, pacing had made no difference that could be told from the noise.

Afterwards the worst second was 22 to 25 ms, and the ratio to steady p99 0.98 to 1.09. Those runs had all 32 cores and the earlier ones 16, but the
baseline still showed 125 to 199 ms in that second with all 32. It did not cure the benchmark's rollout, on 8 busy cores, where the ratio was 5.5. [That took more](quiet-rollout.md).

Real machines also showed a slow second or two after the cut, while green first walked through its room for garbage. Go sizes that room by the live heap,
though a collection costs only what has pointers. Now the room is 32 MiB a core, or twice what must be scanned, and green touches it before the cut,
at idle priority. With 6 machines of 400 MiB at 1,200 requests/s, green's processes took 358,000 page faults in the 10 s after the cut before the change, and
3,200 after. One run each; the latency was not measured again on real machines.

## A wrong guess about a test

`TestMovesLeakNothing` failed once, by about the size of one replica, so we took it for one that was still closing. It failed by as much
with small replicas. On one processor it passed 25 times of 25, which points to the dead goroutines that each of 32 processors keeps.

## The whole benchmark again

Three runs at `1a00a96`, on an otherwise idle machine, against one at `3e051d0`. That one had tries of 5 s and a warm-up of 60, and these 4 and 40. It was also
on another machine, so the peers' rows show how much of the change is not ours.

| best rate, requests/s | `3e051d0` | `1a00a96` |
| --- | --- | --- |
| Placewell | 11,070 | 14,930, 13,980, 13,920 |
| with state | 5,880 | 8,770, 7,340, 7,660 |
| Weaver, through its listener | 6,530 | 7,880, 7,510, 7,550 |
| Weaver, listener bypassed | 11,910 | 13,210, 12,780, 13,830 |
| the floor | 23,730 | 24,610, 23,540, 26,570 |

Our median rose by 26%, Weaver's by 11 and 16%, and the floor's by 4%. The ratios to them went from 1.70, 0.93 and 0.47 to 1.86, 1.09 and 0.59, so all three goals are still missed.
A booking's p50 at the best rate rose from 9 ms to between 21 and 24.

The rollout's ratio went from 5.5 to 1.93, 1.02 and 1.01. It runs at 70% of whatever the search found, so the best search gave the hardest rollout, and that one missed. Whether
the rate was the cause was not tested. In the comparison with the baseline, the host disturbed the baseline's first run, and the other two showed the gain without it.

## What is left after the lane

With [the gateway's lane](express-lane.md), at 18,500 requests/s on a fast day, a request took 374 µs: 217 of fixed work, 99 more in the processes and 58 in the nodes. The floor took 252.
Three quarters of the floor's rate needs about 355, *and* all cores busy. But four processes ran at 90 to 96% of their one core while 13% of the cores stood idle, and three quarters
of what those four did was the fixed work. So we tried to even them out, and to make the rest cheaper. Nothing here was kept.

| idea | result |
| --- | --- |
| Huge pages for every heap, and then for the code, collapsed in a running cluster | Nothing. With the fixed work as 220, processes took 133 to 146 before, 131 to 146 and 137 to 141 after; nodes 92 to 105, 88 to 101 and 90 to 94 |
| Longer rounds ([patch](patches/rounds-lengths.patch)), four tries each at about 19,000/s | 3 ms took 329 to 346 µs and 2 ms 327 to 385, with p99 37 to 45 ms against 31 to 33. 4 ms for nodes alone: 329 to 359, and 34 to 39 ms |
| Rounds that end at 30% idle, not 20, or start at full length | Six tries each. The median p99 was 38 to 44 ms, as before. The busiest process was full either way |
| No read that finds nothing, by one poller for all sockets | Not built. The profile bounds it at 2.5%, and a light load would pay for a second `epoll_wait` |
| Let the planner fit a call's cost down to 15 µs, not 50 | Worse. The fit slid to the bound, and searches from it bought 1.6 to 2.0 remote calls for no lower peak |

### A third copy of `routing`

Two copies of `routing` and its callees set a floor under the busiest machine. We searched with less slack ([patch](patches/placement-worst-kind.patch)), twelve seeds a row, and judged each layout by one
model, in which a call costs 45 µs. The peak is the busiest machine's µs a request, times 8.

| search | remote calls | CPU | peak |
| --- | --- | --- | --- |
| as it is, believing that a call costs 250 µs | 1.45 | 429 | 616 |
| …120 | 1.44 | 428 | 583 |
| …45 | 1.52 | 434 | 550 |
| as it is, from the profiles of two real first regroupings | 1.74, 1.64 | 442, 437 | 570, 571 |
| the same, charging only the worst kind in full | 1.84, 1.54 | 447, 433 | 563, 579 |
| no slack above 1.15 | 1.94 | 453 | 535: three seeds found 494 to 502, and the rest 547 or more |
| that, with four times the effort | | 449 | 531: six seeds found 511 to 522 |

Layouts with a third copy exist, and fill 98 to 99% of the memory. They take a tenth off the peak for 4% more CPU, after which the total would bind: about 6% more rate, by arithmetic. But the search
finds them half of the time at best, and otherwise pays the CPU for nothing. And 0.4 more calls cost more on a real network than here. It is also a problem of 8 machines that just hold two copies.

We had suspected that the charge for imbalance rewards waste, since it goes by the layout's own mean and adds up over kinds. Charging the worst kind alone changed nothing. The real runs'
extra calls come from the first seconds' samples, in which a method of 8 µs reads as 8 or as 23.

So we gave a small fleet's second look, which has five times the samples, a thorough search and a long time to pay ([patch](patches/placement-second-look.patch)). In six pairs of runs side by side, remote calls
went from a mean of 1.67 to 1.57. The best rate went from 13,927, 13,446, 13,398, 7,973, 13,612 and 14,047 to 13,613, 13,566, 12,289, 7,982, 14,346 and 14,415; the host disturbed the fourth pair. That does not pay for a second move.

## The whole benchmark, with the lane

Three runs at `a3c1156`, on another idle machine than those at `1a00a96`. Our median rose by 4%, which is about what [the lane](express-lane.md) saves. But Weaver's through its listener rose by 13%
with no change, so `vs_weaver` *fell*, from 1.86 to 1.67. The other two went from 1.09 and 0.59 to 1.14 and 0.58. So a ratio from three runs is good to about a tenth.

The best rate with state went from 7,660 to 10,000, on different machines and disks, so we do not claim it all. That made the rollouts harder, and their ratios were 1.59, 2.25 and 0.89.

## The whole benchmark, with the same cores for all

[Three runs](runs/bench-earlier.json) at `1c3f53d` gave 2.16, 1.24 and 0.64, where those at `a3c1156` gave 1.67, 1.14 and 0.58. **Only a part of that is ours.** The same runs had the earlier set-up too, at 1.85, 1.13 and 0.55.
So [using the spare cores](spare-processors.md) gave 4, 18 and 18%, and the rest of the first ratio's rise is that Weaver's listener was 15% slower on this host. On the earlier host it would probably be about 1.9.

The best rate with state was lower than before, 8,150 against 10,000, so `cf662b4` and the new code ran side by side: 6,293, 8,821 and 8,778 against 6,417, 7,868 and 10,039. That shows neither a loss nor a gain.

## The whole benchmark, with the cheaper request

[Three runs](runs/bench.json) at `63d4e17`, on another machine, gave 1.74, 1.02 and 0.56. **All three medians fell**, and `vs_weaver` went from met to missed. Weaver was 8 or 9% faster there, and we were 11% slower,
though confined we were 9% faster. To see whether [the changes](request-cost.md) had done harm, old and new ran side by side, on two halves of an idle machine that were swapped each time:

| best rate, requests/s | | | | |
| --- | --- | --- | --- | --- |
| `2327041` | 11,201 | 15,156 | 13,217 | 14,091 |
| `63d4e17` | 15,792 | 15,933 | 15,069 | 16,094 |

The new code won each pair, and by more than the 2% that its profile explains. So the fall is probably the host's. Over all six runs `vs_weaver` is 1.72 to 2.24, so that goal is not reliably met.
The rollout's ratios were 1.66, 1.38 and 1.15; see [what is left of it](rollout-noise.md).
