# What the fixes for correctness cost

Each bug's own file in [bugs](bugs) gives its cost in availability and in formats. This page holds the timings.

## The store

    go run ./internal/store/storeload -engine postgres -rate 2000 -duration 10s
    go run ./internal/store/storeload -rate 20000 -duration 10s

Before is a39b656 and after is 1cc1180. They ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. No operation failed.

| | p50, ms | p99, ms | CPU an operation, µs |
| --- | --- | --- | --- |
| PostgreSQL, before | 3.1, 3.2, 2.9 | 5.2, 5.0, 4.8 | 537, 540, 539 |
| PostgreSQL, after | 3.5, 3.7, 4.1 | 5.5, 5.8, 6.2 | 542, 546, 549 |
| Embedded, before | 2.6, 2.5, 2.5 | 5.3, 5.3, 5.2 | 129, 130, 127 |
| Embedded, after | 2.4, 2.4, 2.5 | 5.3, 5.2, 5.2 | 123, 122, 126 |

[Reading the standby's position](bugs/postgres-checkpoint-skips-standby.md) makes a write to PostgreSQL about 0.6 ms slower. The embedded engine shows no cost.

## Calls, requests and tables

    go test . ./internal/gateway ./internal/agent/table -run XXX -bench 'Call|Request|Operations' -benchtime 0.5s

Before is a39b656 and after is 752f8ba, in turn, on 8 cores of the same kind of machine. The times are in nanoseconds, and the runs are noisy.

| | before | after |
| --- | --- | --- |
| A local call | 74, 53, 62 | 63, 50, 45 |
| With a value | 138, 76, 91 | 128, 100, 93 |
| With metadata | 596, 591, 590 | 654, 649, 718 |
| With a context that can be cancelled | 2,239, 1,948, 1,890 | 2,110, 1,937, 2,190 |
| A remote call over a pipe | 8,682, 9,253, 8,284 | 9,052, 10,957, 11,773 |
| A request to a busy route | 20,561, 17,632, 18,933 | 20,567, 18,637, 20,881 |
| A request to a rare route | 204,626, 174,481, 177,249 | 212,171, 183,701, 196,140 |
| The gateway alone | 19,194, 17,749, 16,918 | 16,817, 18,545, 20,903 |
| The gateway alone, with a key | 33,220, 27,037, 22,485 | 24,646, 24,819, 30,553 |
| `Get` | 788, 603, 654 | 633, 683, 580 |
| `Put` | 1,198, 943, 1,042 | 942, 1,338, 1,100 |
| `Update` | 2,668, 2,999, 2,481 | 2,667, 3,096, 2,838 |
| `Update` in a rollback window | 4,066, 3,487, 3,178 | 3,761, 5,123, 4,136 |

A call with metadata is about a tenth slower, and a remote call perhaps a quarter. An `Update` in a rollback window converts once more, and its median is a fifth higher.
The other differences are within the spread.

## The later fixes

The same benchmarks ran for 0.4 s each, and the embedded store's load for 6 s. Before is 752f8ba and after is 05e4cf9, in turn, on the same kind of machine.

| | before | after |
| --- | --- | --- |
| A local call | 53, 3,231, 57 | 64, 62, 70 |
| With a value | 112, 136, 120 | 96, 88, 115 |
| With metadata | 617, 751, 628 | 780, 631, 726 |
| With a context that can be cancelled | 2,092, 2,416, 2,077 | 2,770, 1,702, 2,120 |
| A remote call over a pipe | 9,445, 14,204, 10,736 | 13,023, 13,738, 10,851 |
| A request to a busy route | 20,711, 23,515, 27,262 | 25,236, 17,822, 27,052 |
| A request to a rare route | 196,946, 232,648, 233,626 | 207,010, 174,155, 253,888 |
| The gateway alone | 22,085, 19,891, 26,152 | 25,480, 16,699, 24,016 |
| The gateway alone, with a key | 38,059, 31,371, 41,097 | 37,334, 30,310, 47,955 |
| `Get` | 654, 672, 855 | 655, 602, 626 |
| `Put` | 1,166, 1,107, 1,445 | 956, 949, 1,013 |
| `Update` | 2,797, 3,008, 3,359 | 3,413, 2,936, 2,918 |
| `Update` in a rollback window | 4,666, 4,574, 5,683 | 5,240, 4,639, 5,526 |
| The embedded store's p50, ms | 2.6, 2.7, 2.6 | 2.7, 2.6, 2.6 |

A local call may be about 10 ns slower. One run before it is an unexplained outlier. The other differences are within the spread.
The gateway's rig declared `CallerHeader` before and does not after, so its keyed row leaves out the third durable write that such a program now makes.
A `Job`'s extra read for each write was not timed.

That third write was timed at 0cdfaf7 on a real cluster, with `BenchmarkHTTP/echo/300` of `bench/features`, built in turn without and with the option.
PostgreSQL's load ran for 6 s, at 4051fee and 0cdfaf7 in turn.

| | before | after |
| --- | --- | --- |
| A keyed request, without and with `CallerHeader`, ms | 2.2, 2.6, 2.6 | 3.8, 3.5, 4.2 |
| One with no key, ms | 0.38, 0.38, 0.41 | 0.41, 0.42, 0.46 |
| PostgreSQL's p50, ms | 4.5, 4.1, 4.2 | 3.8, 3.8, 4.0 |
| Its p99, ms | 7.2, 6.3, 6.6 | 6.1, 6.3, 6.2 |

`CallerHeader` makes a keyed request about 1.3 ms slower, which is half as long again. The later fixes to PostgreSQL show no cost.

## Counting waits for the store, and keeping the old form

The benchmarks ran for 0.3 s each, and PostgreSQL's load for 5 s. Before is 85b9009 and after is b071e9c, in turn, on the same kind of machine.

| | before | after |
| --- | --- | --- |
| A local call | 46, 46, 49 | 58, 46, 51 |
| With a value | 98, 88, 83 | 89, 82, 83 |
| With metadata | 560, 654, 800 | 700, 593, 592 |
| With a context that can be cancelled | 1,877, 7,235, 2,357 | 2,057, 1,706, 2,257 |
| A remote call over a pipe | 6,943, 10,963, 9,050 | 9,536, 7,366, 10,071 |
| A request to a busy route | 17,173, 19,862, 35,417 | 21,716, 17,134, 18,439 |
| A request to a rare route | 178,764, 188,375, 203,715 | 221,607, 188,307, 180,537 |
| `Get` | 571, 596, 541 | 784, 683, 809 |
| `Put` | 981, 912, 1,023 | 1,557, 1,197, 1,739 |
| `Update` | 2,570, 2,863, 2,885 | 3,083, 3,141, 3,413 |
| `Update` in a rollback window | 4,433, 5,460, 5,077 | 5,725, 5,563, 5,925 |
| PostgreSQL's p50, ms | 3.4, 3.6, 3.6 | 3.8, 3.4, 3.5 |

Each table operation takes 0.2 to 0.6 µs more of its own process's time, beside about a millisecond in the store. The other differences are within the spread.

## Checking PostgreSQL's origin row at each commit

The same runs, with a084c0c before and 1765132 after. They also cover the detour that an old write may store, and the gateway's rule for stalls.

| | before | after |
| --- | --- | --- |
| A local call | 67, 46, 49 | 57, 57, 72 |
| With a value | 87, 88, 126 | 106, 105, 113 |
| With metadata | 786, 841, 795 | 847, 868, 750 |
| With a context that can be cancelled | 2,521, 2,422, 2,421 | 8,586, 2,682, 2,144 |
| A remote call over a pipe | 8,800, 8,242, 9,470 | 9,970, 9,229, 8,140 |
| A request to a busy route | 20,500, 20,976, 20,288 | 22,738, 21,991, 19,710 |
| A request to a rare route | 239,446, 187,867, 199,049 | 216,903, 228,439, 198,514 |
| The gateway alone | 18,634, 19,542, 21,576 | 19,233, 20,666, 18,248 |
| The gateway alone, with a key | 33,780, 29,079, 32,929 | 30,967, 36,065, 28,560 |
| `Get` | 845, 879, 770 | 897, 846, 773 |
| `Put` | 1,352, 1,306, 1,229 | 1,511, 1,340, 1,433 |
| `Update` | 4,116, 3,784, 3,480 | 4,278, 4,048, 3,052 |
| `Update` in a rollback window | 7,610, 6,662, 5,984 | 8,083, 6,904, 5,614 |
| PostgreSQL's p50, ms | 3.9, 4.1, 3.5 | 4.0, 4.2, 3.6 |
| Its p99, ms | 6.4, 6.2, 5.6 | 5.9, 6.7, 6.1 |

A write to PostgreSQL took 0.1 ms more in each pair of runs, and a `Put` about 0.1 µs more of its own process's time. One run of the call that can be cancelled
is an unexplained outlier. The other differences are within the spread.

## Costs that were not timed in turns

- If a conversion does not give back a stored value, each merge runs it up to three more times for each field that it changes or that the other form lacks. With one
  forgotten field, single reads after an old write took about five times as long: 0.8 ms for a list of 10 elements, and 0.5 s for one of 9,000.
- A record may hold one more copy of the old form for each part that the old version changes and changes back, up to 256 KiB for several. The new version converts each.
- After a restore or recovery, a build of v0.5.0 that calls `Settle` waits for one lease and for a reading of every idempotency key.
- A giver that is several moves behind copies some records once for each move.

## The fixes of v0.8.0

Three runs each of 31b38d3b and 3714eaeb, in turn, on 4 cores of an idle host. The calls and operations are `BenchmarkCall`, `BenchmarkRequest` and
`BenchmarkOperations`, in ns. The bookings are `bench/booking/run placewell -from 3000 -steps 2 -factor 1`, with both steps of each run.

| | before | after |
| --- | --- | --- |
| A local call | 47, 46, 46 | 51, 57, 54 |
| With a value | 93, 95, 97 | 120, 117, 116 |
| With metadata | 401, 507, 438 | 460, 578, 585 |
| With a context that can be cancelled | 1,754, 1,860, 2,284 | 1,924, 2,394, 2,038 |
| A remote call over a pipe | 8,094, 13,688, 11,952 | 9,264, 8,258, 10,902 |
| A request to a busy route | 22,096, 23,836, 33,512 | 20,886, 24,468, 21,401 |
| A request to a rare route | 172,238, 196,019, 182,439 | 170,895, 197,606, 176,832 |
| `Get` | 5,346, 5,070, 7,128 | 4,981, 5,939, 5,023 |
| `Put` | 11,100, 9,774, 13,690 | 8,869, 9,633, 7,900 |
| `Update` | 9,054, 11,260, 11,420 | 9,039, 11,246, 10,077 |
| A booking's CPU, µs | 1,037 and 1,044; 997 and 943; 978 and 985 | 1,018 and 1,079; 987 and 954; 999 and 1,019 |
| Its p50, ms | 8.2 and 8.7; 7.8 and 6.7; 7.8 and 8.4 | 7.9 and 9.9; 9.4 and 8.0; 8.0 and 8.2 |
| Its p99, ms | 21 and 31; 19 and 15; 18 and 20 | 19 and 31; 84 and 90; 18 and 20 |

A local call costs about 8 ns more, and 20 with a value. One run's p99 is four times the others. Its cores waited a second for the host's, against
0.2 at most in the rest, but that is not proved to be the cause. The other differences are within the spread.

The next fixes include the clients' testimony and the stricter rules for transactions. These are three runs each of 3714eaeb and 35e779d2, made in the same way.
The bookings are each run's second step. The store's rows are `storeload -rate 20000 -duration 6s`, on all 32 cores.

| | before | after |
| --- | --- | --- |
| A local call | 89, 61, 62 | 95, 54, 58 |
| With a value | 193, 146, 137 | 181, 139, 150 |
| With metadata | 680, 624, 525 | 694, 456, 526 |
| With a context that can be cancelled | 2,441, 2,189, 2,016 | 2,472, 1,920, 1,825 |
| A remote call over a pipe | 10,633, 11,293, 9,612 | 12,162, 10,754, 10,763 |
| A request to a busy route | 29,215, 30,044, 21,022 | 24,191, 21,393, 20,816 |
| A request to a rare route | 217,816, 187,172, 181,801 | 185,879, 188,077, 172,185 |
| `Get` | 6,958, 7,063, 4,719 | 5,706, 5,215, 4,353 |
| `Put` | 11,901, 10,512, 9,274 | 9,660, 8,458, 7,556 |
| `Update` | 10,620, 10,046, 10,481 | 11,372, 8,082, 7,333 |
| The embedded store's p50, ms | 2.8, 2.7, 2.6 | 2.6, 2.6, 2.4 |
| Its packets for an operation | 2.17, 2.18, 2.16 | 2.19, 2.21, 2.19 |
| A booking's CPU, µs | 997, 1,041, 1,123 | 1,069, 1,078, 989 |
| Its p50, ms | 7.1, 10.6, 13.1 | 11.4, 9.1, 7.8 |
| Its p99, ms | 17, 32, 31 | 28, 22, 22 |

The store sends about 1% more packets. The other differences are within the spread.
No benchmark isolates a remote method that makes many writes in a transaction, which now go one by one.

The lease on a PostgreSQL database was timed with `storeload -engine postgres -rate 2000 -duration 8s`, at 2ea813d7 and f8091a89 in turn. It shows no cost.

| | p50, ms | p99, ms | CPU an operation, µs |
| --- | --- | --- | --- |
| Before | 5.5, 5.3, 5.3 | 8.2, 8.4, 8.1 | 570, 566, 566 |
| After | 5.9, 5.2, 4.8 | 8.8, 7.6, 7.6 | 569, 573, 559 |

The fixes after those include a restarted shard's wait for its witnesses, and writes that return when they meet a lock. These are three runs each of 9000092a and 5321436a, with `-benchtime 0.3s`.

| | before | after |
| --- | --- | --- |
| A local call | 58, 63, 75 | 91, 62, 64 |
| With a value | 136, 131, 166 | 185, 132, 131 |
| With metadata | 682, 685, 709 | 714, 741, 584 |
| With a context that can be cancelled | 7,229, 2,206, 2,599 | 2,194, 2,306, 2,312 |
| A remote call over a pipe | 10,091, 8,224, 9,717 | 7,805, 8,067, 9,057 |
| A plain request | 19,880, 23,458, 20,765 | 18,974, 19,196, 15,854 |
| A keyed request | 75,010, 118,916, 90,868 | 89,976, 85,986, 71,001 |
| `Get` | 5,375, 5,825, 6,520 | 5,958, 5,621, 4,845 |
| `Put` | 9,729, 11,417, 11,733 | 11,360, 10,677, 9,602 |
| `Update` | 9,728, 12,374, 12,125 | 11,568, 9,599, 9,071 |
| The embedded store's p99, ms | 5.7, 5.6, 5.8 | 5.9, 5.5, 5.4 |
| Its CPU for an operation, µs | 136, 133, 134 | 132, 132, 128 |

The differences are within the spread. Transactions and rollouts were not timed.

## The fixes of v0.9.0

We ran `bench/rig/rig workloads/larkspur-atomic.json --packet-us 80 --rollout 0 --memory-scale 0.05 --seed 611` on a quiet 32-core host, with v0.8.0 and 39728f36 in turn. No request failed.

| Figure | v0.8.0 | 39728f36 |
| --- | --- | --- |
| A booking's median, ms | 33.0, 32.1, 37.6 | 36.5, 34.5, 33.9 |
| Its p99, ms | 52.6, 45.7, 65.5 | 59.6, 51.3, 52.6 |
| CPU of all servers for a request, µs | 2,257, 2,199, 2,286 | 2,246, 2,279, 2,242 |
| Of that, the store's | 319, 308, 325 | 330, 332, 322 |
| Packets for a request | 11.3, 11.1, 11.4 | 11.2, 11.2, 11.1 |

Only the store's CPU is outside the old range, by about 3% against the old median. We did not find which change costs that. The runs have no rollout, no continuous backup, no large upload and no record with
[hidden bytes](hidden-bytes.md), so they say nothing of those.
