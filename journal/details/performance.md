# Performance: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## Against the peers

These are three runs of `bench/run --seconds 3 --warm-up 30s` at commit `3ec4e7fd`, in turn with three of v0.6.0. A cell has the median, and then the range.
All of a system's processes share 8 cores, as the set-up describes. The systems run one after another, so each ratio includes the host's drift.

| key | what | goal | measured | |
| --- | --- | --- | --- | --- |
| `vs_weaver` | best rate, over Weaver's through its listener | ≥ 2.5 | 2.36 (2.14 to 2.39) | missed |
| `vs_weaver_direct` | the same, with that listener bypassed | ≥ 1.5 | 1.24 (1.24 to 1.26) | missed |
| `vs_monolith` | the same, over the floor's | ≥ 0.75 | 0.60 (0.60 to 0.65) | missed |
| `vs_grpc` | the same, over gRPC's | ≥ 8 | 12.8 (11.8 to 12.9) | met |
| `p50_ms` | booking p50 at the best rate, over Weaver's at its own | ≤ 1 | 2.2 (1.9 to 3.1) | missed |
| `local_vs_weaver` | Weaver's time for a co-located call, over ours | ≥ 3 | 2.60 (0.05 to 2.61) | missed |
| `remote_vs_weaver_128` | remote calls/s with 64 callers, 128 bytes each way | ≥ 2.5 | 2.58 (2.46 to 2.58) | level |
| `remote_vs_weaver_2k` | the same with 2 KiB | ≥ 2.5 | 1.35 (1.17 to 1.75) | missed |

The next table shows each system at the highest rate that keeps booking p99 under 50 ms, with the workload's table operations left out ("without
state"). *Confined* holds each of Placewell's processes to one core, as on Larkspur's machines. This release is no faster here than v0.6.0.

| | requests/s | p50, ms | p99, ms | CPU a request, µs | remote calls a request |
| --- | --- | --- | --- | --- | --- |
| the floor | 25,100 (25,100 to 25,900) | 1.1 (1.0 to 4.6) | 20 (19 to 43) | 310 (308 to 310) | 0 |
| **Placewell** | **15,500** (15,000 to 16,400) | 13.2 (12.5 to 17.9) | 33 (31 to 46) | 519 (478 to 522) | 1.49, and 0.64 gateway hops |
| Placewell v0.6.0 | 16,100 (10,900 to 16,500) | 13.2 (6.4 to 16.7) | 29 (18 to 44) | 489 (473 to 634) | 1.53, and 0.73 |
| Placewell, confined | 12,700 (10,800 to 14,500) | 9.1 (5.5 to 10.9) | 28 (17 to 42) | 545 (502 to 622) | 1.33, and 0.67 |
| Weaver, listener bypassed | 12,500 (12,100 to 13,000) | 8.0 (5.6 to 9.0) | 34 (22 to 49) | 632 (613 to 665) | 2.40 |
| Weaver, through its listener | 6,870 (6,360 to 7,260) | 5.9 (5.9 to 6.6) | 30 (30 to 37) | 1,121 (1,060 to 1,212) | 2.40 |
| gRPC | 1,270 (1,220 to 1,270) | 22 (21 to 26) | 48 (43 to 49) | 5,923 (5,745 to 6,041) | all |

| | Placewell | Weaver |
| --- | --- | --- |
| a local call, ns; neither allocates | 49 (49 to 2,735) | 127 (123 to 128) |
| one remote caller, 128 bytes, µs | 165 (156 to 171) | 178 (177 to 178) |
| the same with 2 KiB | 189 (177 to 200) | 201 (187 to 207) |
| 64 callers, 128 bytes, thousands of calls/s | 211 (207 to 216) | 84 (82 to 84) |
| the same with 2 KiB | 74 (61 to 108) | 55 (52 to 62) |
| CPU for such a call, 128 bytes, µs | 20 (20 to 23) | 64 (63 to 65) |
| the same with 2 KiB | 47 (41 to 52) | 100 (86 to 107) |

A local call takes about 3 µs while its caller's CPU is being measured for placement. The benchmark makes
all of its calls in one request, and 8 of 300 such requests were that slow.

| idle | resident MiB | v0.6.0 | % of a core | v0.6.0 | goal: under 40 MiB and 0.5% |
| --- | --- | --- | --- | --- | --- |
| a node | 52 to 53 | 43 | 0.55 to 0.70 | 0.30 to 0.45 | missed |
| an agent | 20 to 21 | 17 to 18 | 0.20 to 0.25 | 0.15 to 0.25 | met |

## Why goals are missed

- **The best rate.** A request takes about five messages between processes, and most of those need a system call of their own. The floor sends
  none, and neither it nor a bypassed Weaver has a gateway. When each process is confined to one
  core, the busiest one also saturates before the others. The journal has [the profile](../request-cost.md),
  [experiments](../speed.md), and [what state costs](../store-cost.md).
- **The median.** A process on busy shared cores [polls its sockets at intervals](../spare-processors.md), which saves CPU and lengthens the median.
- **Remote calls** between two processes share one connection, and so one reader. More connections [earned too little](../pruning.md) on whole workloads to be kept.
- **An idle node** has about 9 MiB of its own, and the rest is pages of the `placewell` binary. Nearly half of its CPU goes to checking, every 5 s, that other machines can call it.

## Atomic bookings

    bench/booking/run   # as root, with Debian's PostgreSQL and five idle cores

A keyed request takes from two of a million sailings (Zipf 0.99) and debits an account. The same transaction stores the booking, its answer
and a row of an outbox, and a worker confirms the booking later. PostgreSQL's worker polls the outbox, and Placewell's is handed its keys.
PostgreSQL has a synchronous standby, and Placewell one shard of three replicas. Each whole system has 4 cores, and a sync takes 0.2 to 0.3 ms.
Each row is one run at `3efd1e2d`, with the highest rate that keeps the p99 under 200 ms. The rates that are tried are a tenth apart.

| PostgreSQL, bookings/s | its p50, ms | its CPU a booking, µs | Placewell, bookings/s | its p50, ms | its CPU a booking, µs | ratio; the goal is 2 |
| --- | --- | --- | --- | --- | --- | --- |
| 3,807 | 16 | 784 | 7,781 | 45 | 489 | 2.04 |
| 4,606 | 95 | 668 | 7,781 | 51 | 514 | 1.69, missed |
| 3,807 | 11 | 807 | 6,431 | 40 | 581 | 1.69, missed |

At 20 bookings a second, one takes 1.9 to 2.5 ms on PostgreSQL and 3.4 to 4.5 ms on Placewell.
PostgreSQL holds a hot sailing's lock through its commit, so its rate depends more on the disk. Placewell's is limited by CPU.
These runs give PostgreSQL one transaction for each booking, and `bench/booking/run pg-batch` lets bookings share them.
[The journal](../booking-cost.md) has the account, and the figures for four shards and for one hot counter.

## Other calls

    cd bench && go test ./features -run '^$' -bench . -benchtime 400ms -timeout 1h    # about 10 minutes

This deploys one program to a real cluster with TLS (two machines, three managers and a store), and checks every answer. Figures are medians of three runs at `3efd1e2d`,
with the cluster and its client on 8 cores. The 10 MiB column is with `-benchtime 20x`. A worst run is in brackets where it is over 1.4 times the median.
[The journal](../other-calls.md) has the experiments.

| a payload, both ways: two copies written by hand / a local call / a remote call | 300 B, µs | 30 KB, µs | 10 MiB, ms |
| --- | --- | --- | --- |
| `[]byte`; empty, the calls take 0.2 and 163 µs | 0.5 / 0.7 (3.8) / 164 | 33 / 29 / 250 | 7.9 / 5.3 (9.3) / 48 |
| `[]string` | 0.5 / 0.6 / 151 | 27 / 34 / 365 | 11 / 15 / 75 |
| `map[string]int64` | 1.3 / 1.7 / 175 | 68 / 74 / 517 | 13 / 16 (22) / 244 |
| a slice of pointers | 1.1 / 1.6 / 157 | 91 / 160 / 605 | 30 / 54 / 171 |
| structs that hold all those | 1.5 / 2.5 / 189 | 155 / 167 / 843 | 30 / 37 / 183 |

| | with no call | local | remote |
| --- | --- | --- | --- |
| 30 calls at once, µs | 15 | 19 | 463 |
| 100,000 at once, ms | 60 | 69 | 734 |
| a call under a new `context.WithTimeout`, µs | 1.2 | 4.7 | 183 |
| a keyed call, µs | | 0.3 (3.2) | 159 |
| a small call beside 0, 1 and 8 callers of 10 MiB, µs | | | 202, 421, 4,648 (12,659) |

| one caller's table operation, ms | `Get` | `Put` | `Update` | one `fsync` |
| --- | --- | --- | --- | --- |
| 400 bytes | 1.0 | 1.0 | 1.0 | 0.4 |
| 900 KB of bytes | 2.3 | 9.4 | 8.4 | 1.1 |
| 900 KB of structs | 11 | 28 | 27 | 1.1 |

| one client's request, ms | `net/http` | behind Go's reverse proxy | a gateway on the handler's machine | on another | the first, with a key from `client` |
| --- | --- | --- | --- | --- | --- |
| 300 bytes each way | 0.24 | 0.50 | 0.39 | 0.42 | 2.4 |
| 1 MB each way | 2.6 | 3.8, and one run failed | 6.8 | 8.7 | 11 |
| 256 MiB up | 142 | 242 | 494 | 790 | |
| 256 MiB down | 144 | 418 | 411 | 639 | 344 |
| 10,000 flushed events | 76 | 69 | 27 | 81 | 31 |

| seconds until it answers, in the slower of two runs | with `net/http` | run by hand | a cluster's first deploy | the next, until the command ends |
| --- | --- | --- | --- | --- |
| 4 modules | 0.01 | 0.02 | 1.7 | 1.5 |
| the same, 200 MiB larger | 0.01 | 0.02 | 13 | 7.1 |
| 200 modules | 0.01 | 0.04 | 11 | 5.4 |
| 500 modules | 0.01 | 0.06 | 27 | 13 |

- The cluster itself starts in 0.9 s, and once took 2.5. A first deploy waits for no lease, but measures each module alone and then starts its replicas.
- A local call under its own timeout runs on another goroutine, so that its caller can stop waiting, as it could for a remote one.
- The store [spaces its batches](../store-speed.md), so one caller's reads are 1 ms apart after the first eight.

## The set-up

All of a system's processes share the same 8 cores, or two thirds of a smaller host, and the clients have others. Module memory is scaled by 0.05.
Without state, every process has `GOGC=400`; with state, every default stands. All run the same method bodies.

| system | processes | TLS |
| --- | --- | --- |
| Placewell | 8 machines with the memory of Larkspur's, each a node and its processes; 5 managers; a store of 3 replicas. With state, all share one disk | yes |
| Service Weaver 0.24.6 | `weaver multi`, with the disjoint groups that have the fewest remote calls. They fit a machine's memory, leave isolated modules alone, and keep keyed modules apart from their callers. Two replicas of each | no |
| gRPC 1.85 | one for each module, with protobuf | no |
| the floor | one, with direct calls. It ignores the memory limit | |

The other systems get two advantages, and a third in the runs where only Placewell's processes are confined to one core. Their clients go
straight to the listener of a route's entry module, and Placewell's to any gateway. And their local calls share memory, where Placewell's copy
it.

The clients are the trial's, with the first phase's mix, and every answer is checked. After a warm-up that is the same for every
system, each rate is tried for some seconds. It passes if the first route's p99 is under 50 ms, no route's is 500 ms over its own waits, and
99.9% of requests are done. The search finds the best rate to within 3%. Placewell's remote calls and gateway hops are counted after the warm-up.

For the remote call, one process calls a module that cannot share its machine, with 4 cores each. Weaver has two replicas of that module, and Placewell one.

Some parts ran side by side on separate cores. `bench/run` ran twice at once, each under `taskset` with 16 cores: the best rates of Placewell, Weaver and the floor in one,
and the other parts in the second. The first two tables of "Other calls", which write no records, ran beside the atomic bookings.
