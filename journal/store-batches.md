# Where a store's writes are decided

## The problem

Two engines must give the same answers, and the embedded one has 4 cores for three replicas at 50,000 writes a second:
27 µs for each write on each replica. A conditional write needs a read first, and the profiles later put a Pebble lookup
at 5 to 7 µs. If every replica applies the command, every replica pays that.

## The choice

The serving server decides each batch once (`internal/store/shard`), and the engine keeps only the changed rows. A
command names the state it was computed from by a random stamp and is ignored in any other. The same code then runs over
PostgreSQL, where a lock takes the stamp's place. I did not build the usual replicated state machine, so there is no
direct comparison. In the first profile the leader took 65 s of CPU and each follower 12.7 s; the leader's lookups
were 14 s, more than all of a follower's work.

All runs here used `internal/store/storeload` on a 32-core machine that other jobs kept at a load of 25 to 120. CPU for
each operation is usable. Latencies are mostly the machine's.

## What went wrong

- **Proposals out of order.** At first each batch was proposed from its own goroutine. I thought a swap would be rare,
  and harmless because of the stamp. It was harmless, and happened 7,700 times in a 205 s trial at 300 requests a second,
  each a resend on a booking's path. Proposals now enter the log in call order.
- **Collapse under overload.** When the shard fell behind, its queue refused, each client treated that as a lost server,
  and tens of thousands of operations retried every 100 ms. 50,000 writes/s offered became 15,000 done. Now a client has
  512 operations under way for each shard and the rest wait where they are. When it next fell behind, starved of
  cores, it went on at about 40,000.
- **A tiny heap.** Pebble's caches are outside Go's heap, so the collector ran all the time and shrank the handlers'
  stacks, which then grew again (`runtime.newstack` was 4.7% of the leader). The server now holds 64 MiB of ballast.
- **A database that looked used.** A server's first tick wrote a row, and `shard add` refuses a database with rows. The
  tests passed for as long as they added the shard within 250 ms.

## How many batches

A batch costs far more than a write. 5,000 writes/s from 64 clients, one run of 8 s each:

| batches under way | least interval | µs of CPU a write, all replicas | p50 ms |
| --- | --- | --- | --- |
| 2 | none | 344 | 2.3 |
| 1 | none | 294 | 2.4 |
| 2 | 1 ms | 275 | 2.7 |
| 1 | 1 ms | 257 | 3.0 |

I took two and 1 ms, applied only after a batch of several requests so that a lone client never waits. One batch at a
time is cheaper on loopback, but across a network it makes each of a booking's writes wait out half of another's commit.
That part is reasoning, not measurement. The other rows are the constants `depth` and `pace`.

The leader also remembers the rows that it has just read or written, since an answer rereads its claim and every batch
rereads the head. At 50,000 writes/s offered that gave 36.9 µs a write against 43.3 without, one overloaded run each.
Both that and the pacing have [since been replaced](store-speed.md).

## Ten minutes at 50,000 writes a second

The first attempt fell behind after two minutes and I stopped it after four. The servers used 2.2 of their 4 cores, which
looked like a serial bottleneck. The scheduler's counters said otherwise: their threads waited three times as long as they
ran, because other jobs (load 75 to 110) had the rest of those cores.

On a quieter machine it held, with no error, at 3.2 cores and p99 44 ms (`runs/store-ten-minutes.txt`). The goal is 25 ms,
and only the first half minute met it. I guessed that three replicas compacting in step crowd out the leader. Allowing each
one compaction instead of two did not help: p99 45 ms over 90 s. The cause was [found later](store-speed.md): too few cores for the bursts.

Afterwards I raised the batches under way from two to four, for real networks, where a commit outlasts two intervals. On
loopback it cost no CPU (233 µs a write at 5,000/s, 55 at 50,000/s). Its p99 over 90 s was 62 ms, run at the same time as
the one above and on the same disk.

## The exact rules

These are as of ff403fc.

- Reads and writes of one key are linearizable. There are no transactions across keys.
- A write is applied at most once. The client sends it again, unchanged, until the shard gives a verdict. Its outcome
  is unknown only if the caller's deadline, or 10 s, passes first, or if the shard starts empty meanwhile, as for a restore.
  It is refused only if no copy can ever be applied.
- A key's revision never names two writes: not after a delete or a move, and not after the shard has gone back
  to an older state.
- Once a version is gone, every shard refuses its writes.
- Processes that contend for one key take turns. Each usually loses at most one round for each write, provided that it is back
  within 25 ms. A turn waits for the next batch, but not for its commit, and a process's own writes do not wait for each other.

A shard goes back to an older state after `placewell recover` from a replica that lagged, after a restore, and when its
PostgreSQL database is restored or fails over to a standby that lagged. Processes may keep running through all of these.
What they have cached from the lost writes cannot replace a later write, because the shard skips a random number of
revisions with each new leader, each start of the database, and each load of records. The chance that one stale write
meets its revision again is about 1 in 2^43.

Expiry follows the shard's own clock, which runs at 10/11 of real time and stands still while no server serves. So a
record lives about 10% longer than asked, and never less. With PostgreSQL the clock is the database's, and setting that
forward ages records by at most 1 s each time.

A shard's servers take turns by a lock, so a second adds availability, not speed. One that stalls loses the lock
  within about 1 s. A server waits 1.2 s for the lock, so a commit that takes longer fails the other servers' attempts.

A shard's tail comes from a shortage of cores before anything else, so leave about a third of them idle. Storing recent rows, flushing and
compacting them all go in stints of half a millisecond. Their rests are up to 12 times as long, and shrink if they fall behind.

A server starts a batch at most [every half to one millisecond](write-latency.md), by its size, and up to 32 may be committing at once.
