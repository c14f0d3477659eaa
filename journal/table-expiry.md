# Expiry for tables, and walks that keep their place

**The problem.** A table could only grow. And the sweep after a schema change ran at 10,000 records/s for the whole cluster, with 16 single writes under way,
and began again with each of four releases a day. Both must go through tables that take days to read.

## Expiry

These options were weighed by argument. Only the chosen ones were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What does a row hold? | The date of its last write, in every table, for 11 bytes. The shard stamps it, so no request has a new field. | A deadline. A longer expiry would then not save the records that exist, which is the surprise to avoid. |
| How are due rows found? | The shard reads through the table, in its turn for scans. | An index by date. It doubles each write's rows, and a move would have to build it again. |
| Does a due record read as absent? | No, only once it is deleted. | Hiding it. One wrong clock would then make `Update` overwrite a confirmed record. |
| Who knows the expiry? | The leading manager, which names it in each call. | The shard's settings. They would have to follow rollbacks, restores and moves. |
| A rollback to a shorter expiry | It keeps the longer. | Refusing it. A rollback must not need thought. |
| Which clock? | The shard's calendar, which counts elapsed time and gains at most 1% towards the wall clock. The manager's clock must agree. | The commit's instant, which never falls, so one wrong clock would move it for good. The shard's own time, which runs 9% slow and differs between shards. |

A calendar that never jumps would need 700 days to make up for a week's outage. So it believes whatever lead the wall clock has kept for seven days. A table with a shorter expiry [believes it sooner](bugs/outage-delays-expiry.md).

## The sweep

A walk has three workers for each shard, and a call carries a page of conditional rewrites, which needs no ticket since a revision is never reused. The shard
cuts it into pieces of 128 rows at a fixed pace. The list of finished slots is saved every 5 s, in a record that a new generation voids. It names the first
version of the unbroken series that wrote the same schema, so a rollback that wrote older records voids it too. The managers' survey after a sweep walks the same way, but keeps no place.

One process still converts every record, so its machine bounds the rate for very many shards.

The goal of 30,000 records/s for each shard was missed. These are single runs of `storeload -upkeep sweep` on a shared host with a load average near 100.

| Run | Records/s for each shard | A write's p99, before and during |
| --- | --- | --- |
| 5 million records on two shards and 8 cores | 15,000 | 13 to 40 ms, and 851 ms |
| 600,000 on one shard and 2 cores | 12,500 | 73 to 277 ms, and 163 ms |
| 300,000 likewise, with a third of a core for scans and not a tenth | 21,000 | 14 to 19 ms, and 341 ms |

A profile showed that the scans' tenth of a core is the limit. The last row's change seemed to be felt more, so it was left out. It is
[a patch](patches/sweep-rests-less.patch) on 879cd6b. Why p99 rises so far is not known.

[Pacing maintenance](maintenance-pacing.md) has later figures. On quiet cores that rise did not occur.
