# What a store operation costs, and where its tail came from

## The problem

A booking waits for four store operations in a row, and at 5,000 operations a second three replicas used nearly two cores.
At 50,000 writes a second on four cores, p99 was 44 ms against a goal of 25, for no known reason.

"Before" is 2233fa1 and "after" is a055e45. Variants are environment variables that
[a patch](patches/store-knobs.patch) adds to the latter. All figures are from `storeload` on 32-core AMD EPYC virtual
machines. *Quiet* means one that ran nothing but these loads; the other had a load average of 40 to 500.

## In short runs, the tail was a shortage of cores

The suspects were syncs behind compactions, the collector, and CPU. Taking away the disk and adding cores tells them apart.

Quiet; `-rate 50000 -duration 18s -trim 5s -keep 2s -cpus ...`; one run each. Up to three shards ran at once on separate
cores, never two of them on the disk.

| code | cores allowed | files on | p50 ms | p99 ms | µs of CPU a write |
| --- | --- | --- | --- | --- | --- |
| before | 4 | disk | 6.8 | 83.3 | 67.3 |
| before | 4 | memory | 4.2 | 48.7 | 65.5 |
| before | 8 | memory | 3.1 | 12.2 | 89.3 |
| before | 12 | disk | 3.0 | 6.5 | 87.0 |

With enough cores the disk leaves no tail, and with no disk four cores still have one. The shard took 3.3 of them on average,
and its three replicas filled their memtables, flushed and compacted at the same moments. So we removed work, and spread
what was left.

| after, 4 cores | disk: p99 ms | µs | memory: p99 ms | µs |
| --- | --- | --- | --- | --- |
| with Pebble's settings as before | 13.9 | 57.0 | 9.9 | 52.2 |
| compactions rest 3 times as long as they work | 11.9 | 58.2 | 8.4 | 55.0 |
| 16 KiB blocks, and level 0 twice as deep | | | 9.0 | 49.0 |
| **kept:** both | 9.4 | 54.3 | 6.6 | 49.8 |
| both, `GOMAXPROCS=8` | 19.8 | 59.7 | 9.1 | 55.5 |
| both, 256 MiB of ballast in place of 64 | | | 9.4 | 52.9 |
| both, a batch every 2 ms | | | 7.3 | 41.1 |

These are single short runs, so only the step from "before" is beyond doubt. A rarer collector did not help. Batches 2 ms
apart save a sixth of the CPU and add 1 ms to the median, which a booking would pay four times.

### Ten minutes: worse, and not explained

The quiet machine was not free for that long. On the busy one (load 31 to 108) the kept code held the rate with no error, at
p50 4.0 ms and 51 µs a write, against 6.1 ms and 64 µs in the earlier ten minutes. But **p99 was 365 ms against 44**, from stalls of
up to 1.2 s in some half minutes ([output](runs/store-ten-minutes-buffered.txt)). The runs were not made side by side. In 20 s
side by side on that machine, with files in memory, p99 was 290 ms before and 52 after.

We could not put all of it down to other jobs. Level 0 was 3 to 5 deep when we looked, so compactions kept up. A probe beside
the last minutes saw single syncs of up to 171 ms, but none of a second. One suspect is ours: Pebble counts an empty memtable
for each large batch, so a few slow flushes could stop its writes. We doubled that limit and now log such stops, but did not
run the ten minutes again. The leader's memory also doubled, to 773 MiB; the followers had about 400. Its cache probably fills
sooner with larger blocks.

## Rows that never reach the skip list

In the first profile at 50,000 writes/s, searching Pebble's memtable took 13.7 of the replicas' 78 s. Most of what went in was
dead within milliseconds: claims, sessions, the head, the stamp and the checkpoint.

Commands now stay where the log has them, under a hash index without pointers. After about 16 MiB, their net effect goes to
Pebble as one batch, so large that Pebble sorts and flushes it without a skip list. The checkpoint goes with it, so a crash
only replays more of the log. The size is random within a quarter either way, which puts the replicas out of step. The index
also replaced the leader's cache of recent rows.

The price is paid by scans, since a hash index has no order: a page goes through every held row with the same first byte. A
scan that meets many seals them early. Backups and moves were not timed again.

## Fewer hand-overs: less than we hoped

We expected most of the cost at low rates to go with the goroutines. Three changes: a connection's reader queues an operation
and its batch writes the replies, with no handler between; whoever steps Raft writes its small messages; and the reader of
those steps Raft itself. The first alone gave 383 against 367 µs a write, run side by side on the busy machine.

Quiet; `-rate 5000 -clients 48 -duration 3s`, in turn, with all the changes up to a055e45:

| | µs of CPU a write | context switches a write | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| before | 392, 371, 359 | 8.7, 8.6, 8.7 | 2.2, 2.1, 2.1 | 4.2, 4.3, 4.2 |
| after | 360, 309, 323 | 7.5, 7.5, 7.6 | 2.0, 1.9, 1.9 | 4.4, 4.2, 4.3 |

That is 13% at the median, and nothing at p99. What is left is mostly the kernel: each batch is three syncs and four packets,
and each operation two more packets. On a follower, system calls and futexes are now about 60% of the profile.

`GOMAXPROCS` stays at Go's default. On the busy machine, side by side, the old code took 308, 286, 262 and 190 µs a write with 32,
4, 2 and 1, and the new 304, 298 and 267 with 32, 4 and 2. With 1 the median was 7.1 ms against 2.7, probably because a sync holds the only
processor. A cap of 4 saves too little, and 2 would leave nothing for a burst beside a compaction.

## One pacer

The store spaced its batches 1 ms apart, and the replica then spaced them again, together with the rounds for reads. With
reads about, a write waited for both. Now the store alone paces writes. They still use up the replica's allowance, so reads
ride on them and the number of rounds hardly changes.

Busy; `-rate 3000 -beside read -clients 48 -duration 3s`, one run each: a write's p50 was 3.2 ms before, 2.8 with the other changes,
and 2.1 with one pacer, which cost 5% more CPU. That last run also had a stall, and a p99 of 99 ms against 9. The machine's load
tripled during these runs, and we did not repeat them on the quiet one.

## Data that is not in memory

Lookups were made one at a time. Now, once a batch has waited 200 µs for the disk, its remaining keys go to up to 16 goroutines.

Busy; `-workload overwrite -size 1000 -rate 10000 -cache-mib 1 -duration 25s`, about 90 MB of records, while a loop dropped the
state's files from the page cache every 0.2 s or so. One run each, before the blocks grew to 16 KiB.

| lookups | writes/s done | p50 ms | p99 ms | µs of CPU a write |
| --- | --- | --- | --- | --- |
| one at a time | 9,696 | 104.5 | 1,117 | 151 |
| **kept:** side by side | 9,998 | 5.7 | 116 | 195 |

A ledger whose filters do not fit in the cache needs tens of millions of keys, and was not measured.

## Ten minutes again

At 376dcb9, with the stall limit doubled, on a host that ran only small clusters beside it, the ten minutes had p50 3.0 ms and p99 13.6 ms
([output](runs/store-ten-minutes-quiet.txt)). So the 365 ms was the busy host's, or the old stall limit's; this one run does not say which.
