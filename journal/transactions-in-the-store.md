# Transactions and counters in the store

**The problem.** A booking writes several keys on several shards, and ten kills left 51 of 10,500 half done. A body may never run twice, so a transaction
must lock as it goes. A design existed, whose commit protocol a randomized model had checked. This entry says where the code departs from it.
[The program's side](transactions-in-programs.md) has its own. All reviews here are model-labelled, and every figure is from a shared host.

## The protocol

A transaction has a pending row in the space `@txn`, written with its claim. Each intent or hold is a row in `@lock`, in its key's slot. A locked record
names its owner, and a counter keeps the sums of its holds. Reads are checked once the locks are in place. One write stores the answer, resolves the
deciding shard's own locks, and turns the pending row into a decision for the others. The shard resolves those in rounds and then deletes the decision.
Whoever meets a lock waits in the shard, which asks the deciding shard every 25 ms. Each shard hunts for leftovers every 5 s.

Every message, between shards too, is an ordinary request with a `kv.Step`. So tickets, forwarding, moved slots and instants needed no second path.

| The design said | The code does | Why |
| --- | --- | --- |
| The claim is the pending row. | A row of its own, in the same write | The shard need not know the ledger's format, and a decision outlives the claim. |
| Abort a younger transaction after waiting 50 ms for it. | Mark it, and abort it only if it waits too. | Every deadlock has such a transaction. One that is merely slow is left alone. |
| A shortage conflicts with any later give. | Only with gives that would have made it up | A counter sums all its gives, so the check is one subtraction. |
| Check that each read is unchanged. | Lock all absent keys but one, and check that one first. | The model had no deletions. Two absences that are checked apart may never have coincided (`TestAbsencesMustCoincide`). |
| The shard refuses after 100 ms. | So it does for old clients. A new one is told at once, and waits without a place. | 512 readers of a locked key would keep its owner from committing. |
| The store in memory gets its own code. | It runs package `shard` on a B-tree. | One meaning. A user's binary links one more small library, and a write in memory makes about 35 allocations. |

## What was checked

- `TestTransactionsInAnyOrder` runs the real client and shard code under a seeded scheduler, with crashes, lost and late copies, and leaders that forget.
  Porcupine checks strict serializability. It found nothing in 30,000 schedules with 64,965 decided transactions.
- Each of 19 mutants is caught, at the same schedule in every run. The latest is caught at number 915.
- `TestTransactionsThroughFaults` runs real servers through crashes, partitions, added and removed shards, and a restore. It passed 40 seeds.
  The simulations use only the embedded engine.

Two faults were found before any program used the code. A restore began its generation before it loaded the rows, so a restored pending row could commit without
its later locks. And a waiter that had just got the lock was aborted as deadlocked, in about 1 of 1,000 transactions on a hot record.

## Speed

These are of the store alone: `go run ./internal/store/storeload -workload booking`, with three replicas for each shard. A booking is a claim, three takes
and an insert side by side, and a commit. Latency is of the whole transaction. Each row is one run.

| Run | A second | p99 | CPU for each |
| --- | --- | --- | --- |
| Transactions that take from one counter, on 4 cores, over loopback | 29,700 | 237 ms | 108 µs |
| The same in a later build, with 4 clients in place of 16, patched to send 2 ms late | 29,900 | 103 ms | 93 µs |
| Bookings, one shard on 4 cores, saturated | 11,630 | | 242 µs |
| Bookings, one shard on one core | 3,960 | 160 ms | 230 µs |
| The same, nearly saturated | 4,830 | 765 ms | 196 µs |
| Four shards, on one core each | 9,910 | 134 ms | 335 µs |
| The same, offered 12,000 | 11,830 | 247 ms | 295 µs |
| The same again | 11,860 | 116 ms | 271 µs |
| One shard on PostgreSQL, on 4 cores, saturated | 3,110 | | 453 µs |

So four shards give 2.5 to 3 times one within 200 ms, and met the goal of 3 in one run of two. One shard resolves in the commit and writes no decision, and its batches are larger.

| Change | Effect by itself |
| --- | --- |
| Wake four waiters of a freed key, not all | A hot record with 3,000 waiters went from 76 to 236 transactions a second, and with 500 from 264 to 358. |
| Keep rows that come and go out of Pebble, and out of scans | At 4,000 bookings a second, from 368 to 382 µs each down to 319 to 325. One run of the old code, with ten times the latency and so larger batches, took 306. |
| Rounds of resolutions five times further apart | From 271 to 265 µs on four shards, which is noise. Not kept. |
| 2,048 places for each client, not 512 | No gain in `bench/booking`, in one noisy run. Not kept. |

The hunt was guessed to cost nothing. It took 8% of a leader, because a scan passed all the unflushed rows again for each page of deleted locks.

**Twice PostgreSQL's bookings was missed.** `bench/booking` gave 4,600 a second, which is about PostgreSQL's rate. The goal needs about 400 µs for a booking.
The store's three replicas took about 450, and the gateway and the program 340. No part of the store stood out: compactions took 11% of the cores, the leader's
lookups 7%, and the protocol itself 4%.
