# Figures of single parts

These stood in the manual at `ff403fc`, each under the page that it came from. Each has its method, and most were measured on an earlier commit.

## From programming.md

### What a call costs

| Call with a 24-byte argument | Time | Allocations |
| --- | --- | --- |
| Local, with the context as it was given | 78 ns | 0 |
| Local, with values added to it | 100 ns | 0 |
| Local, with new metadata | 476 ns | 2 |
| Local, with its own deadline or cancellation | 1.8 µs | 4 |

Each request also allocates one block, with 24 bytes for each method of its route. These are the best of three runs of
`go test -bench Call -cpu 4 .` on a busy 32-core AMD EPYC virtual machine. An idle process of two small modules
holds 18 MiB and uses about 0.1% of a core. Performance has larger payloads and remote calls.

## From values.md

### Measured

Encode / decode / copy, the best of 5 runs on one core of a busy AMD EPYC host:
`go test ./internal/agent/codec -run '^$' -bench . -cpu 1 -count 5`. An item is an int64, a float64 and a
16-byte string.

| payload | empty, ns | 128 B, ns | 2 KiB, ns | 10 MiB, ms |
| --- | --- | --- | --- | --- |
| `[]item` | 15 / 24 / 47 | 51 / 229 / 93 | 309 / 1,142 / 771 | 1.4 / 6.9 / 7.1 |
| `[]item` by code written for that type | 4 / 8 / 4 | 16 / 129 / 67 | 222 / 1,787 / 439 | 1.2 / 10 / 6.7 |
| `[]byte` | 23 / 20 / 28 | 18 / 61 / 111 | 43 / 327 / 381 | 0.27 / 0.86 / 0.75 |
| `[]*item` | 15 / 31 / 34 | 110 / 400 / 321 | 912 / 4,626 / 3,798 | 7.5 / 30 / 35 |
| `map[string]string` | 50 / 119 / 86 | 355 / 447 / 203 | 4,288 / 6,193 / 2,120 | 25 / 63 / 18 |

A value of only numbers, booleans and strings is copied by assignment.

## From data.md

### Measured

These are the times of an update on a three-replica shard in simulated time, where a round trip takes 2.4 ms on average and CPU and
disks take none. An update of a key that nothing else uses takes 4.2 ms at the median, and 5.2 ms at p99.
`go test ./internal/store/sim -run Latencies -latencies -v`

| traffic | p50, ms | p99, ms | writes an update |
| --- | --- | --- | --- |
| 1,835 a second over a million keys by Zipf 0.99, one writer for each | 4.2 | 5.2 | 1.00 |
| the same, in the first 3 s of a new version | 4.5 | 8.3 | 1.27 |
| the same, with two writers for each key | 4.5 | 8.4 | 1.32 |
| one key, 30,000 a second, one writer | 4.5 | 6.3 | 0.04 |
| one key, 3,000 a second, one writer | 4.1 | 5.6 | 0.34 |
| the same, two writers | 6.3 | 9.5 | 0.27 |
| the same, four writers | 8.6 | 15 | 0.33 |
| the same, eight writers | 14 | 31 | 0.52 |

The rest are from a 32-core AMD EPYC host that other work kept busy (load average 24 to 96), so the tails are noisy.

One key, offered 30,000 updates a second for 5 s by sessions of two versions, on a three-replica shard with
TLS and fsync, 6 cores in all. Each cell gives two runs. No update failed and every count was exact.
`go test ./internal/agent/table -run '^$' -bench HotKey/true -cpu 6 -benchtime 150000x`

| writers of the key | p50, ms | p99, ms | p99 of other keys, ms |
| --- | --- | --- | --- |
| 1 | 2.2, 2.2 | 7.7, 9.1 | 6.6, 7.9 |
| 2 | 3.2, 3.2 | 7.2, 7.2 | 5.5, 4.6 |
| 4 | 4.2, 4.3 | 8.5, 12 | 5.6, 7.9 |
| 8 | 6.3, 6.6 | 12, 13 | 5.6, 5.9 |

`go run ./cmd/trial workloads/hot-key.json --machines 4` holds the same rate on real processes through a
convertible rollout: 1.35 million updates of one key, none failed, every count exact, 9 ms each at the median.

A breaking change under Larkspur's traffic at 2,000 requests/s failed 19, 23 and 28 requests in three runs,
nearly all of them 2-second requests that were in flight at the cut.

An update of a small record costs 2.6 µs of CPU beside the store's, or 3.3 µs with two forms
(`-bench Operations`).

## From http.md

#### Measurements

    cd bench && go run ./overload -cores 1             # also -load 4, -retry, -cpu 2, -machines 24, and -v for each second

This finds the best rate of `workloads/overload.json`, with 64 callers or with 256. It then offers that rate for 3 s, more for 20 s, and half
for 7 s. Below are the ranges of three runs on a busy 32-core AMD EPYC virtual machine. Two machines, five managers and a store share one core.
The best rate was about 1,400 requests/s, or 780 with `-cpu 2`, which doubles the methods' CPU time.
Retrying clients try again within 400 ms, for 10 s. A request is prompt if it is answered within 500 ms, and recovery is the time from the
fall in load until every new one is. No lease lapsed.

| load | share of the best rate | answers in the last 10 s, p50 | slowest answer | memory of all processes | recovery | prompt, from 2 s after the fall |
| --- | --- | --- | --- | --- | --- | --- |
| 2× | 89 to 104% | 157 to 208 ms | 3.5 s | 0.8 GiB | 0 s | 100% |
| 4×, `-cpu 2` | 84 to 95% | 263 to 315 ms | 3.6 s | 0.9 GiB | 0 s | 100% |
| 2×, retrying, `-cpu 2` | 77 to 104% | 215 to 314 ms | 3.6 s | 0.8 GiB | 6.3 to 6.8 s | 91 to 94% |

Without `-cpu 2`, retrying clients fill both gateways' lines and use up their own 20,000 descriptors. One such run kept 70%, and 22% were prompt.
With 24 machines on two cores, one run at 2× kept 91% and recovered in 3.1 s, but 2,713 attempts ended neither answered nor refused.
Clients there turn together to whichever gateway is not refusing, and it has only a small share of a core.

    go run ./cmd/trial workloads/hot-owner.json --machines 32      # on 12 cores

Here one key takes nearly three cores' worth of calls, from a cold start. In one run all 33,558 requests were done, after 18 refusals, as the key spread to
stand-ins. In three runs with only one stand-in allowed, 4 to 6% ended refused, all for that key, and no attempt failed or timed out.

## From guarantees.md

### Goals

Larkspur at its peak of 417 requests/s a machine, on 12 machines, 5 managers and one shard. They and the clients share 12 cores of a 32-core
AMD EPYC virtual machine, whose other cores and disk were busy. Ranges cover two runs, and three for the cut. Times leave out the 2-second route, and requests
that a client sent to a struck machine's own gateway.

| goal | measured | |
| --- | --- | --- |
| Losing the leading manager, or a minority, fails no request | 0 failed, with two of five killed, or the leader frozen or cut off. The slowest request took 40 ms | met |
| With 1% of machines unreachable, no other gateway holds a request over 20 ms at a cut | With 1 of 100 cut off, at 1,500 requests/s on the same 12 cores, six cuts: 2.7 to 4.5 ms. On only 4 cores, at 500 requests/s, one cut: 12 ms, though a gateway was closed for 21. Rollouts has smaller and simulated fleets | met |
| A killed machine fails only requests that were on it | 8 to 70 failed for each kill, and every one was traced to that machine | met |
| New calls avoid a killed machine within 100 ms | The last request to fail or wait was due at most 13 ms after the kill | met |
| …and a silent one within 1 s | Frozen: 88 to 679 ms. Cut off: 412 to 622 ms. Calls already sent to it wait until it wakes, or for 8 s | met |
| Booking p99 is back within 2 s | 9 to 12 ms from 2 s on, against 10 to 12 ms just before each of those faults | met |
| Losing a store replica delays its keys by under 2 s | 0 failed. The slowest request, with a follower frozen: 29 ms; the leader killed: 78 ms; the leader frozen or cut off: 1,016 ms | met |
| At twice its capacity it does 90% of its best rate | 89 to 104% in the [overload benchmark](../docs/http.md#overload), and it recovers at once. If clients retry for 10 s, 70 to 104%, and 6 to 7 s | met in two runs of three; not with retries |
| 200 rollouts leave memory, disk, descriptors and manager state flat | On 3 machines, with a 2 s lease. A manager's history and log fill in the first 100. From the third quarter to the last, its disk stays at 95 MiB and its history at 83 KiB, and its memory goes from 24 to 26 MiB. That had not levelled off, though [it did](fault-check.md#why-the-managers-memory-creeps) in a run of 400 with an earlier release. A store replica's memory goes from 10.8 to 11.1 MiB, and its disk from 26 to 27 KiB. Machines and descriptors are flat | met, as under a tenth in the last quarter |

    go -C e2e test -tags scenarios ./scenario -run '^$' -bench . -benchtime 1x

Known costs:

- A gateway that is cut off from the cluster but not from its clients fails their requests until its lease ends. With 1 machine of 12 cut off for 10 s
  at that load, 289 to 340 requests were not done in all.
- When a frozen machine wakes, the other gateways' booking p99 is 0.6 to 1 s for under 2 s.
- A gateway that restarts during an overload serves about twice its share until that ends. At about three times the capacity, with 1 machine of 4 killed
  for 3 s, 100 to 570 of about 95,000 attempts timed out.
- After an outage that made a gateway refuse requests, it can go on refusing some as overloaded for as long as they are 100 ms or more slower than before. The audit's last run [failed one case](fault-check.md#the-audit-at-63e84b9) for that, it seems, on a host with ten times too much work.
- After a partition of 4 s, links resume up to 3 s late. With requests of several MiB the backlog is then an overload, and gateways refused some for 6 to 9 s.
  With small ones they refused none.
- A scheduled cut ends blue's right to serve. If the managers lose their majority just before it, requests wait from the instant of the
  cut, and not from the end of the lease, until there is a leader again.
- A shard whose disks have no free byte at all may serve no reads either, until there is room.

### Power loss

#### On one host

These scenarios run real processes on **one host, not on separate machines**. Each member's disk is a FUSE file system in memory. At a loss of power it forgets bytes whose
file was not synced and names whose directory was not, and may tear the last write. They cannot show a drive that lies about a flush, and leave out PostgreSQL.

Each has 5 managers, one shard and 6 machines on 4 cores, with rollouts under way and the audit on. The power is off for about 1 s. No promise was broken.

| `TestPowerLoss…` | who loses power | requests | not done |
| --- | --- | --- | --- |
| `AtEachReplica` | each store replica in turn, then each manager, leaders first | 25,594 | 0 |
| `AtAShardsMajority` | the shard's leader with one follower, six times, four of them with the other cut off; the whole shard, three times | 63,086 | 0 |
| `EverywhereInEachStepOfARollout` | every member, in four steps of a rollout; then one machine | 51,166 | 393, the last due 0.32 s after its fault |

With the log's syncs taken out (`.ci/sabotage no-sync`), the second reports 11,060 violations of the records.

#### On separate machines

Sixteen separate one-core virtual machines (5 managers, 3 store replicas, 8 machines) took 600 requests/s through eight rollouts, while
power was cut so that unsynced writes were lost. In 211,619 requests and 1.6 million audited method runs, no promise was broken. One run, of v0.1.0; it has not been
repeated since shards began to defer appends to a spare follower.

| fault | requests not done | the last was due after |
| --- | --- | --- |
| Power: each store replica in turn, then each manager in turn | 0 | |
| Power: the whole shard, for 3 s | 0 | |
| Power: all managers, for 15 s, just before a cut | 3,292 | 6.0 s |
| Power: one machine | 41 | 0.3 s |
| Power: everything, for 4 s and for 3 s | 155, 147 | 0.4 s |
| Two machines cut off from the managers, for 22 s | 0 | |
| Two managers, a store replica and three machines cut off from the rest, for 18 s | 747 | 5.0 s |

Clients retried for 10 s, so a shorter outage fails only what was in flight.

## From observability.md

### Cost

These figures are of v0.1.0.

Larkspur's peak mix at 1,000 requests/s for 30 s, on 6 machines with room for every module, and no rollout. Each mode had 6 cores of a
32-core AMD EPYC virtual machine, and all five ran side by side, three times. Figures are medians, with ranges.

    bench/observability build && taskset -c 0-5 bench/observability traced-1

| mode | CPU for a request, µs | over `off` in the same round | booking p99, ms |
| --- | --- | --- | --- |
| `off` | 2,581 (2,543–2,692) | | 18.7 (18.5–19.5) |
| `watched`: a dashboard, and a scrape of every member, every 2 s | 2,608 (2,593–2,731) | +1.4% (1.0 to 2.0) | 19.6 (19.6–20.7) |
| `profiled`: a CPU profile of every node and booking process | 2,601 (2,595–2,673) | +0.8% (−0.7 to 2.0) | 20.7 (19.1–21.2) |
| `traced-1`: 1% of requests sampled | 2,663 (2,570–2,717) | +1.1% (0.9 to 3.2) | 19.5 (18.5–20.5) |
| `traced-100`: all sampled | 2,755 (2,667–2,840) | +5.5% (4.9 to 6.7) | 20.6 (20.1–20.7) |

Five `off` runs side by side differ by 1.5% in CPU and by 2 to 6 ms in p99, so only the last row's CPU is clearly above the noise.
It is about 150 µs a request, which is a larger share wherever requests cost less than here. The exporter drops its spans; a real one adds its own work.
These cores had room to spare. On four that were shared with other work, p99 was 45 to 313 ms with every request sampled, and 22 to 40 ms off.

| `go test -bench Call ./placewellotel`, 2 cores | no tracer | not sampled | sampled |
| --- | --- | --- | --- |
| an empty local call | 128 ns | 133 ns | 3.8 µs |
| an empty remote call, over a pipe | 9.0 µs | 11 µs | 21 µs |

Drawing the dashboard takes the leader 12 ms for 45 modules and 600 machines, and 27 ms for 200 and 1,000
(`go test -bench Render ./internal/manager/dashboard`).

## From store.md

### Measured rates

    go run ./internal/store/storeload -rate 50000 -duration 10m -cpus 24-27

One shard on loopback, with TLS and fsync. All its servers, and both PostgreSQL servers, share 4 cores of an AMD EPYC
virtual machine and one virtual disk. On a *busy* machine other jobs used the same cores and disk (load 11 to 140 on 32
cores). Each row is one run. The load is the ledger's: a 40-byte claim and then a 200-byte answer under each new key, with
expiry running. Latency counts from when a write was due.

| engine | machine | writes/s offered | for | done | p50 ms | p99 ms | cores used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| embedded, 48 clients; worst of 3 | busy | 5,000 | 4 s | all | 2.1 | 5.9 | 1.2 |
| embedded | lightly used | 50,000 | 10 min | all | 3.0 | **13.6** | 2.8 |
| embedded | busy | 50,000 | 10 min | all | 4.0 | 365 | 2.6 |
| PostgreSQL and a synchronous standby | busy | 20,000 | 30 s | all | 6.6 | 30.5 | 1.4 |
| PostgreSQL and a synchronous standby | busy | 50,000 | 20 s | 40,317/s | 1,332 | 2,946 | 1.56 |

**The embedded engine holds 50,000 writes/s for ten minutes with p99 under 25 ms**, if it has its cores and disk mostly to itself. In that run
([full output](runs/store-ten-minutes-quiet.txt)) p99 was under 25 ms in 117 of 120 five-second periods, and the longest write took 80 ms.
Both rose with the data, p99 from about 6 ms to 10 to 30. Live keys grew tenfold, from 0.75 to over 7.5 million. The leader's memory went from
256 MiB to between 700 and 750 in the last three minutes, and a replica's disk peaked at about 3 GiB. On the busy machine
([output](runs/store-ten-minutes-buffered.txt)) the longest write took 1.2 s. A ledger whose filters outgrow the cache has not been measured.
The ten-minute rows are of a build that sent every batch to every follower, and kept more garbage; today's has had [only shorter runs](store-cost.md#the-first-pacing-was-too-eager).

The longest wait of any write when the serving server is lost, with `-rate 2000 -fault kill` or `pause`. None failed.

| engine | killed | paused |
| --- | --- | --- |
| embedded | 57 ms | 776 ms |
| PostgreSQL | 187 ms | 1,021 ms |

One key takes about 1,000 contended writes a second, one for each batch (`-workload hot -clients 8`). Tables go far beyond that by combining
a process's waiting updates into one write.

## From store.md

On a busy 32-core virtual machine, a backup of 500,000 records of 100 bytes from three embedded shards took 0.9 s. The longest write of
16 writers meanwhile took 16 to 26 ms in three runs, against 9 to 15 ms without a backup ([method](store-backup.md#numbers)).

## From store.md

When records are not in memory, a shard reads up to 16 of them from disk at once. With a 1 MiB cache and the page cache
emptied several times a second, it rewrote 10,000 records of 1 KB a second, at p50 5.7 ms and p99 116 ms on a busy machine.

## From rollouts.md

### Measurements

All on one 32-core AMD EPYC virtual machine that other work kept at a load average of 70 to 115, so the real-time
figures are pessimistic. Each is from one run unless it says otherwise.

| the longest that a reachable gateway held a request at a cut | all reachable | some cut off |
| --- | --- | --- |
| simulated, 600 gateways, 6 cut off, 1% of messages delayed up to 200 ms; range of 10 cuts | 5.3 to 9.5 ms | 5.4 to 8.7 ms |
| real processes, 12 machines, 1 cut off, 1,200 requests/s | 4.2 ms | 1.5 ms |

    go test ./internal/manager/rollout/sim -run Holds -holds 10 -v

The cost of a fleet to the leader, with five managers of two cores each, 200 modules, and nodes that speak the real
protocol over TLS but run nothing. These figures are from an earlier release, whose slower cut spread a rollout's work over 12 to 24 s:

| machines | cores, steady | cores, rollout | memory, rollout | bytes/s a machine, steady | least lease left: leader killed | leader frozen | all reconnect | whole run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 0.14 | 0.14 | 55 MiB | 8,000 | 7.5 s | 7.5 s | 7.5 s | 7.4 s |
| 600 | 0.22 | 0.34 | 120 MiB | 4,700 | 7.5 s | 7.5 s | 7.4 s | 7.2 s |
| 1,000 | 0.27 | 0.66 | 173 MiB | 6,000 | 7.5 s | 7.1 s | 7.5 s | 2.7 s |
| 2,500 | 0.39 | 0.80 | 364 MiB | 2,900 | 7.4 s | 7.1 s | 7.5 s | 6.2 s |
| 5,000 | 0.77 | 1.19 | 779 MiB | 6,300 | 7.1 s | 6.6 s | 4.1 s | 4.1 s |

    go test ./internal/manager -run Scale -v -fleet 5000

The table and the plot (`docs/plots/manager-scale.sh`) are of [these runs](runs/manager-scale.txt), at a load average of
about 25 to 80. Traffic includes the leader's disk. An undisturbed lease has 7.5 s left when it is renewed. The 2.7 s at 1,000 machines came
with no fault, while two 100-machine trials shared the host. A manager that is starved of CPU for long enough will still let leases lapse.

Every manager holds a connection from each node, so size the followers' memory and descriptor limit like the leader's. Reconnecting
is the worst case, since it makes the leader shake hands with every node; a failover in a node's first 20 s or so may do the same.
A manager's goroutines, descriptors, heap and state were the same after 400 rollouts as
after 200, to within 2% (`go test ./internal/manager -run ManyRollouts -v -rollouts 200`).

300 whole machines on the one host, at 60 requests/s, went through a regrouping and two rollouts of 30 s with no failed request
([report](runs/300-machines-one-host-third.json)). They share 32 cores, and booking p99 rose from 12 and 15 ms to 57 and 267 in the rollouts.

    go run ./cmd/trial workloads/larkspur.json --machines 300 --rate 60 --memory-scale 0.005 --time-scale 0.4

## From bad-releases.md

### Measurements

On real processes, with 6 machines and 300 requests a second on a busy 32-core host, in one run:

| the build answers 500 to | from its cut to good answers |
| --- | --- |
| everything | 2.8 s, and 2.6 s under a leader elected while it started |
| 5% of requests | 5.7 s |
| one route with 3 requests a second | 3.6 s |

    go run ./cmd/trial workloads/faults-releases.json --machines 6 --audit --strict

Of 200 good rollouts on real processes, none was rolled back. Five clusters of 4 machines had two cores each, bursts of up to 20 times their load, and 100 faults:
machines, modules, store replicas and leaders killed or paused. Three were so overloaded that the load generator fell behind.
[One of the five workloads](runs/judge-good-rollouts-workload.json) is kept. No such run had a failing dependency, or separate hosts.

A seeded model drives the same code with fleets of 3, 20 and 600 machines, at 150 to 250,000 requests a second. Each row is of 201 rollouts.
Add about half a second for the rollback. The judge's thresholds were chosen with this model, so it flatters them.

| the build | rolled back | verdict after: median | longest |
| --- | --- | --- | --- |
| fails everything | 201 | 2.2 s | 2.6 s |
| the same, while the rollout's queues are long | 201 | 3.2 s | 3.8 s |
| the same, with the leader lost near the cut | 201 | 3.2 s | 5.4 s |
| fails 5% | 201 | 5.2 s | 9.0 s |
| fails one route with 1 request a second | 201 | 6.4 s | 18 s |
| is 300 ms slower | 201 | 7.2 s | 8.2 s |
| needs five times the CPU | 201 | 20 s | 21 s |
| is good, in each of 15 kinds of trouble: peak load, overload, machine and store faults, failing dependencies, elections | 0 | | 70 s |
| is good, and a dependency fails 0.1 s before the cut | 2, both on 3 machines | | |
| is good, and a dependency fails 0.3 s or 1 s after the cut | 0 | | |

    go test ./internal/manager/judge -v -seeds 67

## From placement.md

### Figures

From the simulator, on one core of an AMD EPYC: `go test ./internal/manager/planner -run - -bench NAME -benchtime 1x`.

| Benchmark | Result |
| --- | --- |
| `ColdStart` | Larkspur on 60 machines, 60 s after a first deploy at peak load: 1.68 remote calls and 0.41 gateway hops a request; the busiest machine is at 1.04 times the mean |
| `Packets` | Larkspur on 20 machines where a packet costs 90 µs, at 1.1 times peak, over 16 seeds: 1.54 remote calls and 0.47 hops; the busiest machine has 80% of its CPU in use, 1.06 times the mean. With `-spread 0.33`, so that machines differ by a factor of two: 1.50, 0.51, 77% and 1.06 |
| `Ramp` | Larkspur on 600 machines, with calls at 350 µs: regrouped at 10% load, then no start as the load rises to 100%. The next version is ready in 25 s |
| `Disjoint` | Larkspur on 60 machines: 1.57 remote calls, against 2.48 for the best disjoint groups found. Better on all 12 workloads |
| `Optimum` | The exact optimum on 51 of 60 small instances, and at most 1.2% off on the others |
| `Strategies` | No start under noise, or under 10 s bursts that the layout can carry. Bursts that overload machines every 30 s get 732 starts, which take p99 from 1,010 to 4 ms. Under oscillation from 2 s to 5 minutes, p99 is no worse than with placement frozen; with a period of 20 s that overloads machines, it is no better over the first ten minutes. It makes at most about a sixth of the starts of a planner that re-places every 2 s, whose p99 is better in 5 of 18 cases, by up to 8% |
| `Apart` | Splitting `pricing` from `tariffs` takes a booking from 3 remote calls to 7, and its p99 from 6 to 12 ms |
| `Plan` | A search for 200 modules on 1,000 machines takes 1.1 s on a busy host, and a step with no news about 1 ms |

With 60 real nodes on one busy 32-core host, Larkspur at 1,500 requests/s makes 1.6 remote calls a request and 3.0 a booking from 20 s after its first
traffic, and through a cut. The busiest machine is at 1.15 to 1.20 times the mean over 30 s, and about 1.25 after its last shift of mix.

On 20 separate one-core machines with a round trip of 1 to 2 ms, at 2,500 requests/s, `placewell apart pricing tariffs` split a chatty pair. After `--undo`, the
planner had put them together again within 45 s. No request failed. Latencies are the median second's, in one run ([report](runs/20-machines-apart.json)).

| | remote calls a booking | booking p50, ms | booking p99, ms |
| --- | --- | --- | --- |
| before | 3.07 | 18.3 | 26.2 |
| apart | 6.89 | 24.1 | 37.4 |
| after | 3.01 | 20.8 | 29.6 |

On 20 such machines, whose speeds were measured at 0.6 to 1.3, Larkspur with six times its methods' CPU at 3,750 requests/s kept every machine between 69 and 76% busy over 20 s, in one run.

`go run ./internal/manager/planner/simulate/generate -seed 7 -modules 80` prints a workload file for `cmd/trial`.

## From placement.md

About half of Larkspur's requests reach a gateway on a machine that does not run their route, and make a hop. A load balancer can avoid that by
[checking each route's health](../docs/http.md#health) apart. The lines marked `#>` in [deploy/haproxy.cfg](../deploy/haproxy.cfg) do so for one route, and fall back to
all gateways while fewer than two suit it. Routing weights follow where requests really arrive; layouts are still chosen for gateways picked at random.

| HAProxy before 20 separate one-core machines, 4,170 requests/s, one run each | hops a booking | packets a request | mean CPU | booking p50 / p99, ms | quote p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| any gateway | 0.65 | 12.8 | 49% | 33 / 63 | 8.4 / 27 |
| steered by route | 0 | 11.0 | 46% | 36 / 66 | 9.0 / 22 |

Steering saves packets and CPU, but it does not raise the highest load. Hops are also how idle shapes are given work, and a health check cannot carry a weight.
In the simulator a request costs 7% less, and the busiest machine is 3 to 5% busier.

## From placement.md

**Warm a new cluster up.** The first layout knows no traffic. It helps to list together, in `Main`, the modules that call each
other. Larkspur makes 5 to 7 remote calls a request under it, or 13 with its modules shuffled, and 1.6 some 20 s later. So a first
deploy carries a third to two thirds of its later capacity. Later deploys inherit the profile.

## From replication.md

### Figures

Three replicas in one process with `GOMAXPROCS=4`, TLS on loopback, one ext4 disk, on a 32-core AMD EPYC virtual machine that
was busy with other work. The failover runs keep their disks in memory. The writes go straight to Pebble, as a manager's do;
a shard has figures of its own.

| what | measured |
| --- | --- |
| 200-byte writes at 5,000/s, for 4 s | p50 1.7 ms, p99 6 to 10 ms, 1.0 cores with the load generator |
| at 50,000/s, for 4 s | p50 3.4 ms, p99 12 ms, 1.7 cores |
| at 50,000/s, for 60 s, pinned to four cores | p50 2.5 ms, **p99 42 ms**, which misses the goal of 25 ms; 2.1 cores |
| Leader shut down, to the next commit | 21 ms median, 104 ms worst of 10 |
| Leader killed | 28 ms, 60 ms |
| Leader's disk stalled | 484 ms, 493 ms |
| Leader frozen | 734 ms, 766 ms |
| An empty replica, until trusted with 256 MiB of state | 1.7 s |

    go test ./internal/replica -run '^$' -cpu 4 -bench SteadyLoad -rate 50000 -benchtime 3000000x
    go test ./internal/replica -run '^$' -cpu 4 -bench Failover -benchtime 10x
    go test ./internal/replica -run '^$' -cpu 4 -bench CatchUp -benchtime 2x

## From operations.md

For Larkspur (45 modules, 250,000 requests a second):

| | | because |
| --- | --- | --- |
| nodes | 600, each with 1 core and 4 GiB | that leaves about 1,600 MiB for a version, and 2.4 ms of CPU for a request |
| managers | 5, each with 2 cores and 2 GiB | a leader of 600 simulated nodes uses a fraction of that, and a follower needs as much as a leader |
| store writes | 245,000 a second, plus the program's own | its busiest mix has 122,500 keyed requests a second, of two writes each |
| store disk | 144 GB of keys and answers for each of the three copies, plus the engine's overhead and the tables | keys are kept for 6 hours; shards divide it |

These are arithmetic, not a run at that size. Scale has what was measured on real machines: on virtual
machines with a costly network, one core a node was not enough, so plan for two until you have measured your own.

## From idempotency.md

A key without its answer is 77 bytes, before the engine's overhead. The table is arithmetic for each replica of the
store, all shards together, with 300-byte answers. Larkspur's peak is 250,000 requests a second.

| keyed requests a second | answers, 10 minutes | keys, 6 hours |
| --- | --- | --- |
| 1,000 | 0.2 GB | 1.7 GB |
| 60,000 (Larkspur's usual mix) | 12 GB | 100 GB |
| 122,500 (its busiest mix) | 24 GB | 204 GB |

## From porting.md

| Stage | `main.go` | The application (90 lines) |
| --- | --- | --- |
| [before](../examples/port/before/main.go) | | |
| [step 1](../examples/port/step1/main.go): one module | 9 lines added, 8 removed | unchanged |
| [step 2](../examples/port/step2/main.go): the catalogue is a module | 30 added, 8 removed | unchanged |
