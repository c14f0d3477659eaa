# Waiting for the store once, at the commit

**The problem.** An atomic booking waited for 7.6 round trips and three syncs in series: its claim, the sailing's hold, and its commit. `Give` returned at once, but its method
could not reply until the shard had answered. On 600 real machines nearly all of a booking's time was hops, and each host that it waited for was a 1% chance of 50 ms.

## Options

| Option | One-way trips, with two calls | |
| --- | --- | --- |
| As it was | 15 | |
| Each write leaves as it is made, with its receipt addressed to the gateway | 12 | Not built. A write that meets a lock, or a `Put` that finds a record, would have to be repaired by a method that has already replied. Every write would stay an operation of its own |
| The process sends all writes with the commit, waits, and then replies | 13, or 12 on the gateway's machine | Used where no gateway waits: `Atomically`, and routes without a key |
| **The writes travel with the calls, and are posted with the commit (kept)** | 12 | Whoever holds the decision holds the writes, so the gateway can repair any of them. On one shard they need no locks |
| A give is logged in the commit, and delivered later | 12, and one shard fewer | Not built. A take that follows would be falsely short. It would also flatter our workload, whose gives stand for takes |
| The handler starts beside its claim | 9 | It could run twice. It is the design `early` of the floor, and nothing else |

## The protocol

It is in `kv/finish.go` and `shard/finish.go`. The idea is that of CockroachDB's parallel commits.

1. If every deferred write and every read lies on the deciding shard, one step checks the reads, makes the writes and commits.
2. Otherwise each other shard gets its writes as one step, which makes all or none and never waits. Beside those, the deciding shard *stages* the commit: its row names the writes, keeps the answer, and has no expiry.
   It also locks the claim, so that a retry cannot be told `running` after `done`.
3. The transaction has committed once every step has been applied. The gateway answers when it has every receipt.
4. The deciding shard looks for the named writes in its next round of resolutions, and records the decision. So recovery is the ordinary path, and no machine sends a packet for it.
5. Whoever misses a write bars it in the same step, and only then withdraws the commit.

Four things differ from the design that we started from.

- **A withdrawn commit is pending again, and not aborted.** The gateway or the process makes the missing writes as ordinary ones, which wait for locks, and commits. So a lost datagram or a lock costs time, and no abort.
  A missing receipt means `unknown` only if the store cannot say what happened.
- **A bar never ends.** The first sketch deleted it with the transaction. But the gateway could then collect the receipt of a very late write, and say `done` of an abort. So each slot has one row, which names its 16 youngest
  barred transactions and bars all older ones. A bar that is too wide only sends a write the slow way. At first the row had just the latest birth, and one lost packet on the hottest sailing would have barred every booking in flight.
- **A `Put` is deferred as "write this if there is no record".** A `Put` over a record must keep fields that its type lacks, which only the program can do. The gateway then calls a process to make it, at a cost of
  about four writes. So after one `Put` has found a record, its table's next 256 are made at once.
- **A call takes the deferred writes along only if it is the transaction's only work.** Side by side, two processes could each miss the other's write. The caller cannot know whether a goroutine is about to start work, so it goes by
  the method's last 16 calls, and one that was not alone ends it for good. A miss is still detected, and aborts. Without that memory, `go f(); g()` on one key would have aborted on every try.

It is used once every shard has row format 5, the gateway says that it knows of it, and the build is of v0.9.0. A process with a module's only replica defers nothing, since another process could send the write after its lease.

## What it gained

The old way is the same commit with `Client.MayDefer` returning false. The host was shared, and each run had four cores:
`bench/rig/rig workloads/larkspur-atomic.json --machines 9 --share 3 --room 1.1 --memory-scale 0.02 --steady 22 --rollout 0`. Each figure is one run's median over its last 20 seconds.

| A booking at `--load 0.1`, with 2.1 remote calls | p50 at 1.6 ms | at 11.6 ms | So, round trips | Packets for a request of any route |
| --- | --- | --- | --- | --- |
| Nothing deferred | 21.4 | 98.2 | 7.7 | 14.4, 13.1 |
| **Deferred, on one shard** | 16.2 | 75.7 | **5.9** | 13.1, 12.4 |

On two shards, where half of the commits are staged, one run at 9.6 ms had 67.9, against 63.8 on the line through the second row. That run deferred no `Put` yet, and its six store servers shared a core.

| At `--load 0.15 --packet-us 80`, with machines 53 to 61% busy; three seeds | p50, ms | p99 of the median second | p99 of the whole run | Machines' CPU, µs a request |
| --- | --- | --- | --- | --- |
| Nothing deferred | 33.7, 26.0, 26.5 | 50.0, 44.6, 46.4 | 76.5, 71.7, 71.0 | 3,041, 3,121, 2,843 |
| Deferred, on one shard | 24.5, 22.9, 25.7 | 39.0, 36.0, 42.6 | 71.7, 71.7, 73.9 | 3,229, 3,077, 2,984 |

So the steady p99 fell to 0.78, 0.81 and 0.92. **The whole run's p99 did not move,** and we did not find why. It includes the first layouts, before the planner has measured any traffic.
No gain in CPU or packets could be told from the differences between layouts. The first run with deferred writes had 3.0 remote calls for a booking, and the others 2.1.

The floor has the patterns as designs. These are from `bench/floor/on-one-host 9600 0 --shards 2` at 0.05 of peak, with one turn of 2 s each. Its booking makes three remote calls, one more than the rig's.

| Design | `chain` | `overlap` | `atomic` | `deferred` | `early` |
| --- | --- | --- | --- | --- | --- |
| A booking's p50, ms | 111.8 | 103.3 | 88.1 | 71.5 | 58.0 |

So the pattern allows 0.81 of the median of `atomic`. With one call fewer, we have 0.77 at light load. **It cannot halve a booking's p99 by itself.** Neither the rig at peak nor a rollout was measured for this change alone,
since no quiet host was free. A `Put` at the end of a handler and a commit with reads each lose one wait too, which tests show and nothing has timed.

## What it costs

- **A staged commit keeps its locks for one more round of the resolver.** Rounds are 2 ms apart for each shard of the store. So a transaction that has met a lock does not stage, and a hot record goes as fast as before.
  A read of a record that was just committed waits that much longer. This was not measured on more than three shards.
- **A shard that goes down holds up the commits that were staged with a write for it,** and so their locks on other shards. Before, only the deciding shard could. Later transactions defer nothing while a shard is out of reach.
- **A take holds its amount only from the commit,** so a slow request no longer keeps its place.
- **No more operations.** The first version looked for staged writes with a step of its own, which would have been about 500 more operations a second at each of 24 shards. They now ride in the resolver's messages.
  A round also waited for every shard before it decided anything, so one slow shard would have held up every staged commit. It now decides what it can every 20 ms.
- After a late receipt the gateway first read the claim. That read would have queued behind the staged commit's lock, and cost the deciding shard two questions every 25 ms, just when another shard was slow. It now peeks.
- **A retry waits for a staged commit,** where it used to be told `running` at once. On 600 machines with one starved shard, retries met "the key is locked for 3s", and each of their questions started another search at that shard.
  A retry is now refused after 250 ms, and only one round at a time looks for a commit's writes. That was not run at that size again.

## How it was checked

All but the last of these checks were written by the model that wrote the code.

- `.ci/model` searches all 5.1 million states of a model with three writes, a gateway, two recoveries, expiry and a restore, in each of two forms. Each of its nine mutants is caught.
  At first two more survived than should have. Spin substitutes an inline's arguments as text, so `!all` had negated only the first term, and the model could hardly withdraw a commit.
- `TestDeferredWritesInAnyOrder` runs the real code under seeded schedules, with crashes, lost and late legs and stale maps, and checks strict serializability. Each of 15 mutants is caught.
- `TestTransactionsThroughFaults` has such transactions through crashes, cuts, moves and a restore. Directed tests leave one whole and one partial commit staged, and then raise the floor, begin a generation, move the slots,
  restore a file or an instant of a continuous backup, or run on PostgreSQL.
- Random programs in each layout must give the results of a plain model. That found [a write that was made twice](bugs/deferred-write-made-twice.md).
- The audit's record of requests passes through kills, pauses, cuts and moves on both engines, and catches the sabotage `commit-misses-a-receipt`. At first it missed that, since only 1% of its transactions
  had a write beside the commit, and those writes were gives, which fail only in a fault. It now has takes that fall short there.
  It still missed that sabotage once. A count in six short runs found that only 1 to 3 of about 1,900 transactions were keyed, posted, and refused by the other shard alone. At 1.8 a run, about one run in six has none.
  So `.ci/sabotage` now uses `TestNoClientIsToldOfACommitWhoseDeferredTakeFallsShort`, which tries every fate of both legs on a simulated clock.
- Another model ran about 120,000 random transactions on real processes against an exact model, through faults, a rollout and restores, and found nothing. An old reproduction found [locks that were kept](bugs/commit-in-doubt-keeps-locks.md).

## What stands in the way

What is left of the six round trips is the client's one, the two calls, and two writes of one and a half each. The claim must come before the handler, and the commit after it.
So fewer need either fewer remote calls, which is placement, or a write in one round trip, which [lost in the tail](follower-receipts.md). `Get`, `Update`, `Insert` and `Take` still wait, since the program needs their results.
