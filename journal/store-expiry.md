# Expiring the ledger

## The problem

Each keyed request writes a claim and then an answer under one random key. The answer is trimmed after minutes and the
key deleted after hours. In a steady state as many records expire as are written, so expiry can easily double the work,
and it touches data too old for any cache. Pebble has no compaction filter to do it on the way.

Reads judge expiry by the shard's clock, so all that follows is only about getting the space back.

## Trimming: answers in order of time

The part of a value that is to be trimmed is stored in its own row, keyed by the time at which it goes. Those rows are
appended at one end and dropped from the other by a range delete. Trimming reads and rewrites nothing, and the rows that
must be kept sorted by a random key are small.

`storeload -rate 20000 -size 500 -trim 20s -keep 1h -duration 60s`, one run each:

| answers | µs of CPU a write | MiB written by a replica | MiB on its disk at the end |
| --- | --- | --- | --- |
| in rows of their own | 86.1 | 1,661 | 291 |
| in the record (`patches/store-inline-answers.patch`) | 86.9 | 2,053 | 416 |

I expected a gain in CPU and found none at this size. The variant flatters the loser, since it never reclaims a trimmed
answer: doing so would cost a read and a write for each. That, and the disk, decided it.

## Deleting: alarms that do not look

Each batch writes one row that lists its keys under the time when they are due. At first (commit 139f194) a due entry made
the shard read the record, to see whether it had been rewritten. The first run at 50,000 writes/s fell behind a few seconds
after deletes began. The machine was also overloaded, so that proves little, but the profile showed those reads on the one
goroutine that runs batches. With hours of keys each would be a read from disk.

Now an alarm deletes blindly, and a write that makes a record outlive its alarm cancels it with a small row, sorted like
the alarms. An alarm is set 10 s late, so an answer shares its claim's and the usual request cancels nothing.

20,000 writes/s for 60 s, deletes starting at 20 s in both, all data in cache:

| alarms | CPU in expiry, on the leader | CPU of the batch goroutine | µs of CPU a write |
| --- | --- | --- | --- |
| read the record | 3.94 s | 15.2 s | 91.2 |
| delete blindly | 0.44 s | 12.6 s | 86.4 |

The risk is that one forgotten cancellation deletes a live record. `TestExpiryMatchesAModelAndLeavesNothing` overwrites
records with every mix of lifetimes and compares each read with a model.

Sessions expire the same way and are rewritten by every batch. They would have cancelled an alarm every 10 s each, so
their lifetime counts from the end of the hour.
