# Pacing maintenance by what writes feel

**The problem.** On a busy host a move had raised a write's p99 from 13 to 76 ms, and a sweep to 851 ms. The goal is 1.5 times, at 50 MiB/s and 30,000 records/s.

Every figure here is from one run of `storeload`, with records of 100 bytes. Old and new code were not timed in turn.

## The causes

Eight quiet cores of a shared host ran all the servers and 10,000 writes a second, at c52af5d.

| Work | Speed | p99, before and during | The servers' cores, before and during |
| --- | --- | --- | --- |
| A sweep | 20,000 records/s | 4.8 and 6.6 ms | 1.9 and 2.4 |
| `shard add` | 35 MiB/s | 4.2 and 16.1 ms | 2.1 and 5.3 |
| `shard remove` | 31 MiB/s | 6.9 and 22.8 ms | 3.3 and 5.8 |

So the sweep's 851 ms did not recur once the host was quiet. Its speed was bound by the scans' tenth of a core, at 5 µs a record. A third of that searched the rows in memory,
up to four times for each page. A quarter was the benchmark's own fault, since its table held the load's ledger records too.

A move seems to be felt because it takes the spare cores. A row costs about 13 µs over six servers: 2.2 to read it, and on each taker 0.8 to store it, 0.6 to flush it and 1.5 to
compact it. At 50 MiB/s that is 4.7 cores. No fixed rate suits both a host that has those and one that does not.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| A scan reads the stored rows first, and then searches memory once | 2 to 4 µs a record, where it had been 3.9 without the ledger records. At a fixed pace a sweep reached 38,500 records/s on 32 cores, near its limit. | Yes |
| `pace.Governor` stretches the rests while the commits' p99 is over 1.4 times the usual | On 8 cores of a quiet host, a sweep ran at 35,000 records/s with p99 at 1.2 times. A move ran at 11 MiB/s with 1.7 times. | Yes |
| With it, pages of 256 rows and not 1,024 | 22 MiB/s with 2.2 times | Half way, at 512, which was not measured on quiet cores |
| The governor learns the usual p99 whenever the work is near its slowest | In simulation it learnt the work's own harm, and p99 rose 1.65 times. It now waits 5 s first. | No |
| A chore reads its 128 records with one scan | I expected a quarter of the cost. It took 6.0 µs a record against 5.1, since the search of memory costs as much as the lookups. | No. It is [a patch](patches/chore-reads-with-a-scan.patch) on 2918c9d3, and was in the runs above. |

The governor gives up speed for the rule, and a move meets neither goal on 8 shared cores. Ingesting files would save most of the 13 µs, and is the next step. On two noisy cores
the governor also slows a sweep, to between 9,000 and 33,000 records/s. The runs that gave each shard 12 cores of its own were lost to a fault in the benchmark's flags.

A restore of 5 million records took 2.2 s to fetch and 9.1 s to replace the shard. It was not changed, and still passes through the command's host.

## A large shard

One replica was filled as fast as two shared cores allowed, with values of 16 bytes.

| Million records | 5 | 10 | 15 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU for an insert, µs | 14.6 | 16.4 | 18.5 | 23.7 | 21.2 | 24.0 | 28.9 |
| Memory, MiB | 542 | 825 | 1,243 | 1,363 | 1,180 | 1,725 | 1,593 |
| Memory with one arena, at a later commit | 442 | 541 | 561 | 880 | | | |

The manual allowed 934 MiB. Past 20 million records, 17 arenas of glibc's allocator held 790 MiB for a cache of 288, and Go's heap had 600. Two small shards side by side
ended at 426 MiB with many arenas and 342 with one, for the same CPU. The systemd unit first set `MALLOC_ARENA_MAX=1`, which left out containers and every other way to start a server.
`placewell store` now starts itself again with that variable. A call of `mallopt` would need C in the program.

The run of 50 million ended before its sweep and move, since I starved it with another job and a write of the fill timed out. [Later runs](runs/large-store.txt) have those, with three replicas.

## The soak

Memory, disk and open files stayed flat in runs of 93 and 42 rollouts. Both failed on p99, which rose from 31 ms to 44 and to 37. The first shared its two cores with the
fill above, and single rounds of the second ranged from 22 to 102 ms, so the host is the likely cause. That is not proven.
