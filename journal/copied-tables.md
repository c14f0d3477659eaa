# Copied tables

## The problem

A user's quote read seven tariffs. From the store it took 2.6 ms, and from memory 0.5. A cache that each process filled in `open` made a rollback
on twelve nodes take 91 s in place of 1.2. The goals, with 500,000 rows, were a read under 1 µs, a change on every machine within 1 s, a store that does
not notice the fleet's size, and a bound on age that no fault breaks.

## Where the changes come from

| Option | For | Against |
| --- | --- | --- |
| The managers scan the table, and publish files | No code in the shards | A lag of about 25 s, and a scan for ever. It misses the goal by its design, so it was not built. |
| The leader keeps its recent changes in memory | No rows | Each election costs a scan of the shard. Every server of a PostgreSQL shard may commit, so none has the whole list. Not built. |
| A stamp for each group of slots, and a scan of those that changed | No log | At 5,000 changes a second nearly every one of 4,096 groups changes each second. |
| **A row for each batch, which names the records that it changed** | The same on both engines, and it survives elections | Two more rows and an alarm in each batch that touches the table |

The choice was not close, once PostgreSQL was counted. The log has names only. The follower is given each record's present state, so a hot key costs one
value for each poll. Each row names the one before it, and ids are never reused even by rows that have gone back in time. So one comparison
finds a gap, whether an expiry, a restore or a replaced shard made it. A shard logs a table because somebody asks, and stops ten minutes later. The managers take no part.

A first idea for moves was to compare the maps' layouts. A slot can leave and return within one step of the layout, and a deletion in between would be missed.
So the batch that gains slots logs them, and the follower scans just those.

## Transactions

A record with a lock may already have been replaced, if its transaction has committed on another shard. Holding the whole table's age back for the oldest
lock would let one lost process make every read fall back. So a lock is a change like any other: the copy keeps the old value with the bucket's mark
from before the lock, and only that record grows old. A lock that a scan finds has no known age, so its record is read from the store until it is resolved.
In a transaction that read must not wait, since the caller may hold the lock. `kv.Committed` asks for the lock's fate instead.

## From one node to all

Each node polling each shard would be 72,000 calls a second at 600 nodes and 24 shards. The nodes form a tree with four children each, so the store sees
120 calls a second at that size, and a node five from each child. Only the first five nodes may ever turn to the store.

- **Numbering the root's rounds** was the first plan for a change of source. When the root dies its children are a round apart, the numbers fork, and half the fleet loads the table again.
  So a node sends a digest for each slot, and gets the slots that differ. The first load is the same exchange with no digests. It is 512 KiB for each change of source.
- **The cursors travel down the tree,** so any node can become the root with no scan.
- **Marks never fall.** A source that is behind could put an older value under a newer mark. Lowering the mark first leaves a race with a paused reader, so a node takes a
  bucket only from a source that is at least as fresh. That rule also keeps an empty source from wiping a copy.
- **An age crosses machines as a duration** from the request's arrival, shrunk or stretched as a lease is. Stretching compounds, to 2.7 times at a depth of five. It does no harm only because a
  mark is converted while it is new, and is then kept.
- **A mark for each 64 slots,** and not for the table, keeps a shard that is down from ageing the others' keys.

## The memory

Processes map one sparse `memfd` of the node's. A file on the node's disk would be written back all the time, and would hold the records unencrypted.
Immutable files with patches need a rebuild of the whole table now and then. Here a record is replaced in place under its slot's sequence lock, and
vacant space is compacted a little with each write.

## Figures

They are from `go -C e2e test -tags scenarios ./scenario -v -timeout 30m -run TestTheSpeedOfACopiedTable -copied-rows 500000`, with one embedded shard and records of 199 bytes.
The whole cluster had three cores of a host whose load average was 40 to 100, so the times are high, and only the comparisons are firm. Each range is of three runs or more.

| | Goal | 500,000 rows | 5 million rows |
| --- | --- | --- | --- |
| A read of a random key in a real process, decoded | Under 1 µs | **1.7 to 1.8 µs** at first, and 1.2 to 1.5 after the second attempt below | **2.1 to 2.2 µs** at first |
| A change until the slowest machine reads it, p99, at 5,000 changes a second | 1 s | 236 to 260 ms on 12 machines | 218 to 229 ms on 4 |
| The store's cores at that rate, with no copy and with one | | 1.06 to 1.14, and 0.94 to 1.12 | 1.46 to 1.56, and 1.25 to 1.27 |
| A rollback to a version with the table | As with none | 0.81 to 0.86 s, and no record is loaded | 0.85 to 0.88 s |
| A new node, from its start until it serves | 3 s | 1.2 to 1.5 s | 11.8 to 11.9 s |
| A deploy that adds the copy, against 1.4 to 1.5 s for one with none | | 4.0 to 4.1 s, in two runs | 30 s, in one |
| The copy's size | | 110 MiB | 1,105 MiB |
| `import`, with its check | | 54 to 56 s, in two runs | 740 s, beside other tests |

The runs with no copy came first, while the store still compacted the import. So the table shows only that following costs less than the runs vary.

**From 12 machines to 120.** At 5,000 changes a second, 120 nodes filled the three cores, since each took 0.016 of one. The writer then fell behind, and p99 was 0.9 to 1.4 s. So the comparison
was made with 50,000 rows, of which 1% changed each second. For 5,000 changes the store used 5.2 to 5.8 core-seconds with 12 machines, and 4.2 to 5.2 with 120. At 120, p99 was 241 to 266 ms
on the root and the eleven newest machines. With 500,000 rows and 500 changes a second, the store used 0.62 to 0.64 cores with 12 machines and 0.49 to 0.57 with 120, in three runs of 10 s each, and p99 at 120 was 237 to 250 ms.
It falls, probably because busy cores make larger batches. Five million rows on 120 machines would need 130 GiB. Nothing was run with 600 machines, 24 shards or 50,000 changes a second.

**A request with seven reads** sends the store nothing, so the store's cost is that of the changes. With `-copied-machines 4 -copied-quotes 6000`, 6,000 such requests a second ran
beside 5,000 changes a second, on 500,000 rows. In three runs the store used 153 to 157 µs for each request, and a change was seen within 224 to 233 ms at p99. Larkspur's requests cost it 310 to 730 µs, as measured on another day.

**What stands in the way of 1 µs.** `BenchmarkRecent` began at 3.2 µs, beside other work. Skipping the check of the encoding, trying the fields in their stored order, letting strings share the record's
bytes and writing plain fields by offset brought it to between 1.0 and 1.6 µs with 1,000 rows, and 1.6 to 2.1 with 500,000. By a profile, over half is decoding nine fields with two allocations, and a quarter is finding and copying the record.
Loading a record's later cache lines before its size is known gained nothing, and was removed. In a real process 1,000 keys are read hardly faster than a million, and the cause of that was not looked for.

A second attempt ran each build in turn three times, on a host with a load average of about 50. These are nanoseconds in `BenchmarkRecent`.

| Each on top of the last | 1,000 rows | 500,000 rows |
| --- | --- | --- |
| As it was | 1,008 to 1,162 | 1,593 to 1,771 |
| **Kept:** one loop over the fields in order, a pooled value to decode into, and one checksum of the key | 804 to 1,137 | 1,341 to 1,893 |
| Not kept: a record's later lines are loaded with its first | 843 to 1,106 | 1,419 to 1,632 |
| Not kept: [huge pages](patches/copied-huge-pages.patch) | 767 to 1,040 | 1,104 to 1,355 |

An earlier series of the first two rows gave 1,777 to 1,996 and 1,554 to 1,648. So the kept change won five pairs of six, by 10 to 22%. In a real process a read now takes 1.16 to 1.47 µs in six runs, and 0.85 to 1.30 among 1,000 keys.
With five million rows the change gains nothing: three pairs gave 2,278 to 2,412 before, and 2,246 to 2,638 after.
**The goal is still missed.** By a profile, 0.7 µs is three waits for memory in series: the slot, the record's start and its rest. Decoding is about 0.45. Huge pages shorten those waits, but Linux
gives shared memory none by default. `MADV_COLLAPSE` gets them anyway, and can stall the node while the kernel compacts memory. That is too much for a quarter of a microsecond that would still miss the goal.

## Import

`export` needs no types, but its JSON does not say which strings are bytes or times, and an index needs the program's code. So `import` has a process of the serving
version make the writes. Writing from the command, as `restore table` does, would have had to end each index's epoch, and reads of the index would fail until it was filled again.

The tests that export and import every kind of value found that `export` was ambiguous: a valid string that looked like a quoted one. It now quotes that too.
Of 43 variants of a file as people save them, the byte order marks, line ends and blank lines read alike. The others either changed a value, which was stored as given, or were refused by line.

## Checks

The trial's checker treats a recent read as a linearizable one whose start is earlier by the table's age. workloads/faults-copied.json passes with
39,513 requests through partitions, pauses and lost leaders. With patches/sabotage/copy-too-old.patch, which lets a copy grow three times too old, it fails on 136 records.

The tests of the meetings with other features are in internal/agent/table/recent_test.go (schemas, erasure, transactions, indexes, leases, overload), internal/store/follow_test.go
(moves, elections, PostgreSQL, locks, restores, roles) and e2e/scenario/copied_test.go (rollouts, rollbacks, sweeps, expiry, erasure and a restore, on real processes).

A copy of a request once read `Recent` from the node, and `Get` from its sample's snapshot. So a build that only changed one to the other was dropped. Both now read the snapshot.

[check-copied-tables](check-copied-tables.md) has an outside check.
