# What an ordinary program pays

**The problem.** A model wrote a booking program of twelve modules as a user would, with indexes, transactions and tasks. It also wrote a twin on Go, PostgreSQL with a synchronous standby, and Redis ([patch](patches/freight-and-its-twin.patch)).
Ours took up to three times as long, and twice the CPU. The goals were 1.2 times each route's median at light load, and the twin's CPU under load. Earlier work on speed had used Larkspur, which has no index and no task.

**At light load a list now takes half as long, and a booking a quarter less. Both goals are still missed.**

`bench/freight/run` of the patch ran `420e2a13`, the same with only these changes, and the twin, in turn, three times. Each had three cores of a shared host, and its client shared them. Every price was checked.
Light load is about 190 requests/s. The heavy one is ten times that, with `SCALE=2`.

| Median, ms | Before | Now | The twin | Now, over the twin |
| --- | --- | --- | --- | --- |
| Light: book | 8.88, 4.82, 4.58 | 3.11, 3.35, 3.36 | 2.20, 2.31, 2.25 | 1.5 |
| Pay | 5.58, 3.64, 3.45 | 2.82, 3.06, 3.11 | 1.60, 1.61, 1.63 | 1.9 |
| List 20 | 3.86, 2.06, 2.23 | 1.16, 1.20, 1.21 | 0.71, 0.75, 0.72 | 1.7 |
| Search 50 | 6.17, 3.32, 3.53 | 1.78, 1.92, 1.90 | 1.27, 1.38, 1.34 | 1.4 |
| Get | 1.33, 0.84, 0.76 | 0.67, 0.73, 0.76 | 0.46, 0.49, 0.47 | 1.6 |
| Quote | 0.75, 0.60, 0.57 | 0.56, 0.59, 0.59 | 0.45, 0.46, 0.46 | 1.3 |
| Heavy: book | 13.3, 14.5, 25.5 | 5.2, 5.5, 6.9 | 2.2, 2.2, 2.2 | 2.5 |
| List 20 | 9.1, 9.2, 13.6 | 2.9, 2.9, 3.4 | 0.7, 0.6, 0.7 | 4.5 |
| Heavy: the servers' CPU in 12 s, s | 22.6, 23.1, 19.8 | 20.5, 19.8, 20.8 | 12.5, 12.5, 12.4 | 1.6 |

The same two commits then took turns on an otherwise idle AMD EPYC machine, with four cores, the whole heavy load and a client on other cores. The twin ran at the same time on four more, and shared the disk.
The host grew quicker through the runs, which favours the later of each pair. The twin's figures are those beside the new code.

| Median, ms | Before | Now | The twin | Now, over the twin |
| --- | --- | --- | --- | --- |
| Light: book | 6.49, 5.68, 4.87 | 4.61, 4.17, 3.97 | 2.89, 2.66, 2.46 | 1.6 |
| Pay | 4.90, 4.34, 4.02 | 4.59, 4.08, 4.01 | 2.04, 1.90, 1.83 | 2.2 |
| List 20 | 3.25, 3.20, 2.41 | 1.75, 1.64, 1.50 | 0.92, 0.84, 0.73 | 2.0 |
| Search 50 | 4.52, 4.29, 3.46 | 2.40, 2.13, 2.08 | 1.47, 1.41, 1.25 | 1.6 |
| Get | 1.29, 1.15, 0.97 | 1.18, 1.06, 1.04 | 0.63, 0.58, 0.53 | 1.9 |
| Quote | 0.88, 0.80, 0.66 | 0.87, 0.75, 0.70 | 0.70, 0.63, 0.55 | 1.2 |
| Heavy: book | 57.0, 26.6, 12.5 | 15.5, 10.6, 8.8 | 3.1, 2.7, 2.6 | 3.9 |
| Its p99 | 261, 145, 50 | 71, 45, 40 | 23, 20, 17 | 2.4 |
| Heavy: the servers' CPU in 12 s, s | 39.8, 38.2, 36.8 | 36.8, 36.0, 36.4 | 29.3, 27.5, 27.4 | 1.3 |

So a payment gained nothing there, and the CPU under load fell by 5% or less. Batches get smaller as the store gets quicker, which probably spends what was saved.

## A range of rows

At light load, the shard's leader spent more on ranges than on all its writes. The engine keeps recent rows in a hash table, and had sorted them for scans in runs of 1,024. So each poll of a queue and each page
searched up to 200 runs, and passed up to 1,023 rows one by one. That suited a sweep, which reads 512 rows at a time, and nothing that reads one.

| Option | Verdict |
| --- | --- |
| A B-tree that each scan brings up to date | Not built. By arithmetic, each write would cost five times what its share of a sort does |
| A hash table by space and slot | Not built. The engine knows nothing of either, and sweeps need the order anyway |
| **Merge runs of like length, up to 16,384 versions** | Kept. The bound keeps one merge under about a millisecond. Rows that came and went drop out |

`BenchmarkRangeBesideWrites` took 289, 286 and 285 µs, and now takes 97, 97 and 93, of which a quarter is its writes. In one run of the program, this alone took a list from 3.0 to 2.3 ms, and the store's CPU at light load from 4.7 to 3.2 s.
A snapshot that stays open cannot use runs that were merged after it, so each of its pages may pass 16,384 rows one by one. We did not time a backup.

## A page comes with its records

A page of 20 was a range, a read of the index's state, and 20 reads. Those arrived in several batches, and each batch asked for a quorum. Now the shard adds the records that it serves, from the same state.
A server of v0.8.0 ignores the request for them, so nothing waits for an upgrade. In one run, a list went from 2.3 to 1.2 ms, and a search of 50 from 4.2 to 1.7.

**With n shards, only one record in n comes along.** One read for each shard would help up to about ten of them, and was not built. The state is still a read of its own, since a large store has shards with no copy of it.

## Entries go with the commit

A write to an indexed table waited for the record, and then again for its entries, with an operation for each. No program can read an entry in its transaction, so the first process now [defers](deferred-writes.md) them, even through `Flush`.
They are made before any remote call, so no method has to know of them. A booking waits for three syncs and not four. This change [had one bug](bugs/page-lacked-a-deferred-entry.md).

Sending the entries with the record's own write would save as much. But they would be wrong whenever that write lost, and would take their locks before the record's, which invites deadlocks.

Outside a transaction, such a write took a read and four writes in a row. If one shard has the record and its entries, it now takes the read and one conditional step, which locks nothing. Any conflict falls back on the transaction.

## A task's stack

Each attempt has a new goroutine, whose stack Go copied twice in the middle of a transaction. It now gets 32 KiB at its start. Growing stacks fell from 9% of the program's samples to 5%, in one profile of each.

## A lone write

A `Put` or an `Update` took 0.8 to 1.3 ms beside a sync of 0.49, with all three replicas on that one disk. With its files in memory it took 0.41 ms. So the runtime's part is about 0.4 ms, and the rest is the disk.
We had blamed the pacing of batches. That holds a lone writer only where a whole write takes under 0.53 ms.

## What stands in the way

- **The number of operations.** A booking with its payment and its five tasks makes 28, and each costs the three servers about 200 µs at these rates. PostgreSQL runs a whole transaction in one process.
  `Update` in `Atomically` is a write that begins the transaction, a read, a write that locks, and the commit. Beginning with the first lock would save an eighth of the writes. It changes the protocol, and was not built.
- **A write with a key waits for three syncs, and the twin's for two.** The claim must come before the handler, and an `Insert` or `Update` must know its result.
- **A read asks for a quorum,** which wakes both followers. Asking only the prompt one would save about a tenth of the store's CPU, by arithmetic. A leader's lease would save more, and [rests on clocks](store-cost.md#fewer-round-trips).
- **The gateway** is a process more, and a tenth of the CPU.
- **The collector** takes 8% of this program's process, since its heap is small. More room would cost every process memory, for about 1% of the whole.

## Larkspur

A profile of the rig with atomic bookings showed nothing new to take. Of the samples in the program's processes, marking goroutines for transactions was 1.2%, and the watchdog 0.9%. Of those in nodes, reports were 3%,
of which half reads the kernel's counters of TCP. Admission, the judge's statistics and copies of requests were not among the largest hundred functions of either. The rest is as in [the account](request-account.md).

Plain routes ran on a small rig, with v0.8.0 and `4b0b4bf5` in turn. The latter has all of the release's changes up to then. Three machines shared each core, so only the packets are sure.

    bench/rig/rig workloads/larkspur.json --machines 6 --share 3 --crowd --room 1.6 --memory-scale 0.02 --packet-us 80 --steady 22 --rollout 30 --standby 15s --load 0.17

| Seeds 731 to 733 | v0.8.0 | Now | Goal |
| --- | --- | --- | --- |
| A booking's p99 in the whole run, ms | 98, 112, 101 | 95, 81, 77 | |
| The same through the rollout | 75, 142, 131 | 123, 88, 71 | 0.75 of it: met in two pairs, and far worse in one |
| The same in the median steady second | 56, 48, 47 | 41, 48, 49 | |
| The machines' CPU for a request, µs | 2,512, 2,185, 2,388 | 2,235, 2,279, 2,597 | 0.8 of it: missed |
| Packets for a request | 10.4, 10.3, 10.8 | 10.7, 10.6, 10.4 | 8.5: missed |

So no gain is shown for plain routes. Fewer packets need fewer hops and remote calls, which only a proxy and the layout can give. `bench/run` was not run again.

A right first guess for an `Update` after a cut was not built. It saves one round trip of nine, for [27% of bookings](pipelined-updates.md#not-built-a-warm-start-for-green). So it could not give 0.75 of the p99 even if every slow booking were among those.
