# What a commit costs

**Problem.** A booking waits for four or five commits in a row, and a shard must hold 50,000 durable writes a second on four
cores. The first trial showed another cost: at 5,000 requests a second the three store replicas used three cores, mostly on
wake-ups for tiny batches.

All figures are from a 32-core AMD EPYC virtual machine with a load average of 70 to 120 from other work. Only large
differences mean anything.

## Where the log lives

The plan was one Pebble for log and state. That writes the state through Pebble's own log a second time, and Pebble treats a
failed write to that log as fatal, so a full disk would stop the replica. We built plain log files, with Pebble's log off. The
single Pebble was never built whole; only its append was timed.

One durable append of 200-byte entries, in µs (`go test ./internal/replica/wal -run xxx -bench Append -benchtime 2000x`):

| | 1 entry | 50 entries |
| --- | --- | --- |
| **kept:** files that are reused | 246, 250 | 268, 339 |
| files that grow | 320, 383 | 559, 619 |
| Pebble, synced (one run, a new database) | 349 | 718 |

Reuse starts only after five files. On real machines the file system's journal was busy for the first minutes of a run, so a
log that has taken 64 KiB now has its next file filled with zeros in the background, and moves to it at once. That was not
measured again on those machines.

## Fewer messages

The library tells followers of each new commit index with an empty append, which they acknowledge. We drop all but one in
each heartbeat interval, since that one also finds lost appends.

| | messages for each batch, simulated, heartbeats and reads included | cores at 5,000 writes/s | p99 ms |
| --- | --- | --- | --- |
| **kept:** the next append carries it | 4.9 | 1.05, 1.00 | 6.5, 8.2 |
| [announce each commit](patches/replica-announce-commits.patch) | 8.9 | 1.14, 1.01 | 10.1, 12.2 |

On loopback the CPU saved is within the noise. It is kept for machines where packets are dear, and was not measured there.

Two more savings were built without being measured apart. A read that arrives with a batch takes that batch's commit as its
quorum round. And a follower applies once a tick or each 64 KiB, not on every append. The second caused a bug: a leader
that had just handed over closed before it had applied, and left proposals unknown.

## Pipelining and pacing

Proposals wait while the leader's fsync runs, since they could not reach its disk sooner. The fsync overlaps the send. A token
bucket spaces rounds, with a burst of 8 so that a lone request's steps do not wait.

`BenchmarkSteadyLoad`, `GOMAXPROCS=4`, 4 s each; cores include the load generator, which sleeps before each write:

| between rounds | uncommitted batches | 5,000/s: cores | p50 ms | p99 ms | 50,000/s: cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 16 | 1.24 | 1.6 | 22.9 | 1.77 | 3.6 | 13.6 |
| none | 2 | 1.31, 1.04 | 1.4, 1.8 | 8.2, 13.8 | 1.65 | 3.5 | 12.0 |
| 1 ms | 1 | 1.11 | 1.6 | 6.8 | 1.53 | 3.4 | 11.8 |
| 1 ms | 2 | 1.04, 0.99 | 1.8, 1.7 | 10.1, 7.6 | 1.66 | 3.4 | 11.7 |
| 2 ms | 2 | 0.83, 0.72 | 2.5, 2.3 | 9.4, 8.7 | 1.52 | 3.5 | 13.2 |

- We expected pacing to save more. On this busy host a round already takes about 1 ms, so 1 ms saves 5 to 20%.
- 2 ms saves a quarter more and costs 0.6 ms on each commit, about 3 ms on a booking. Latency is the main figure, so 1 ms stays.
- Loopback cannot show what depth is worth, and we first chose 2. In the simulation, with a round trip of 2 to 4 ms and a write
  each millisecond, a commit took 5.7, 5.2 and 4.8 ms at depths 1, 2 and 8. **Kept: 1 ms and 8**, so pacing alone bounds the cost.

## Failover

A silent leader costs its 700 ms lease. A process that dies closes its connections, and followers take that as the end of the
lease; a false alarm is harmless, as a pre-vote needs a majority. Seats campaign in turn, 100 ms apart, rather than at random.

| to the next commit, median and worst ms | simulated, 200 seeds | real sockets, 10 runs |
| --- | --- | --- |
| shut down | 14, 21 | 21, 104 |
| killed | 45, 80 | 28, 60 |
| disk stalled | 498, 570 | 484, 493 |
| silent | 771, 941 | 734, 766 |

A leader with a stalled disk gives way only to a follower whose disk is sound. Otherwise a disk that all of them share would
cause an election at each hiccup.

## Held for longer

The 4 s runs end before Pebble's first flush, and they flattered us. At 50,000 writes/s on four pinned cores, which other work
could also use, 60 s gave p50 2.5 ms, p99 42 ms and 2.1 cores; 40 s gave p99 52 ms. **That misses the goal of 25 ms.**

In the second run we logged every wait of over 15 ms: 48 log syncs (991 ms in all, over three replicas), 6 applies on the
leader (138 ms), and 13 times that a sleeping goroutine woke late (259 ms). The last garbage collections marked for 18 to 51 ms.
Slow syncs are the largest part. Three replicas, their flushes and other work shared one disk, and we did not separate them.
For the store, [they were separated later](store-speed.md). Its shards no longer apply commands as this benchmark does.

## The exact rules

These are as of ff403fc.

DIR/log/       the Raft log, in numbered files of 16 MiB (a manager's: 1 MiB); the only thing synced on a commit
    DIR/state/     Pebble, with its own log off; after a crash it is replayed from DIR/log
    DIR/staging/   a snapshot that is arriving

- Log files, the state, snapshots and backups each carry a format version, and all have checksums. A replica does not start
  on a newer format or on a damaged log. Empty its directory, and it copies the state from the others.
- The log is trimmed to two files once it has six. The next file is written ahead once 1/256 of the present one is used. Before that, a file
  that gets under 256 bytes a second is ended after 5 s, so a quiet log stays at a few KiB. The write that ends a file waits for two more syncs.
- A shard holds the effects of its last 12 to 20 MiB of commands in memory, and gives them to Pebble in bulk.
- Compactions rest for three quarters of their time while they keep up, and less the further they fall behind.
- (Superseded, with the limits on the log below, by [catching up](catch-up.md).) A snapshot is streamed only to a member that the log cannot bring up to date. It replaces the state atomically, and needs
  room for both copies until then.

| what | limit |
| --- | --- |
| One command | 8 MiB |
| Commands waiting to commit | 64 MiB, then refused |
| Reads waiting for a quorum | 65,536, then refused |
| Applied log in memory | 16 MiB (a manager: 1 MiB); up to 32 times that on a leader, for a member that is catching up or was heard in the last 30 s |
| Log on disk | about 110 MiB (a manager: 7 MiB), plus what is written while the state is flushed |
| Quorum rounds | 1,000 a second, in bursts of 8; waiting requests share a round. A shard paces its writes itself, and its reads get what is left or ride on a write |

A shard's leader sends each batch at once only to the followers that its commit needs, those that are furthest on. The others get the log
every 10 ms, or every 16 KiB. So a follower that stalls can delay commits once, by 10 ms. The managers send to all at once.
