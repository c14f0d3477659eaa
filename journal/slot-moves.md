# Moving slots while they serve

**The problem.** A move froze some slots, copied their records and then granted them. A slot of 1.4 million records kept its keys waiting for 10 to 25 s, and moved
at 5 MiB/s. Slots went only to the newest shard and never came back, and a dozen rules relied on that, so no shard could be removed.

**The rule.** Copy first and freeze last. `internal/store/shard/give.go` has the steps. A *layout* number took the place of the count of shards in every rule on
identity and generations.

## Options

These were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What changed during the copy? | A log of keys in the giver's rows | A set in memory. Any server of a PostgreSQL shard may commit, and a new leader would start again. |
| Rival movers and late pages | The taker applies a page only at its cursor | A lease on the move, which needs a timeout while keys may be frozen |
| Rows or files? | Rows, through the log | Ingesting files. A backup follows the log, PostgreSQL has none, and leases must be encoded again. |
| A lease expires at the giver, and its copy is younger | The giver's clock stands still until the taker's has caught up | Advancing the taker's, which would end its other leases early |
| An old alarm meets a slot that came back | Only such alarms read their row first | Cancelling each before the drop, which reads every row |

## Figures

The host was shared, with load averages of 30 to 300 on 32 cores and one disk for all, and each figure is from one run. Trust the counts, and not the p99.

`storeload -fill 5000000 -size 100 -rate 8000 -upkeep add` moves 2.5 million rows, or about 330 MiB. Six servers and the load shared 8 cores.

| Change | Time | A write's p99, in the periods around it and during it |
| --- | --- | --- |
| The first version | 25.2 s | 6 to 9 ms, and 14.7 ms |
| Scans sort the rows in memory, which had been 70% of the giver's work | 18.9 s | 7 to 23 ms, and 13.8 ms |
| Eight pages to a call | 18.1 s | 13 to 40 ms, and 76 ms |

That is 18 MiB/s, against a goal of 50. The giver's one goroutine spends 2.9 µs on a row, which alone limits rows of this size to about 45 MiB/s. We expected the last
change to double the rate, since each page had waited for a commit. Its one run, in a busier spell, does not show that.

The slot of 1.4 million records was moved on two cores while it took 20 writes a second. The longest took 51 ms, and none failed.

PostgreSQL misses the goal for p99. With two databases and their standbys on two cores, a move raised it from about 25 ms to 150 ms, since pages piled up in one
transaction. It now gets 128 rows at a time. The one run after that shared its cores with a fill, and its commits timed out, so the gain is not known.

## What failed

- Moves of 1,024 slots took over a minute for 45 small tables on a starved host, since each table's drop is a commit. They now have 4,096.
- The random test of moves did not notice when the cursor's check or the wait for the taker's clock was taken out. Each now has a test of its own.
- The simulation found that an operation which had chosen a removed shard waited 10 s for it, although the new map had come.

## A leader's memory

Its filter of all keys had 16 bits for each, without limit. It now has a quarter of the cache's size at most, and is given up below 8 bits for each key. The last
level's own filters are then left unread too, since one that is not cached costs more to read than the block that it would save. That is by argument, and was not measured.

[Pacing maintenance](maintenance-pacing.md) has later figures, and replaces the fixed rate.
