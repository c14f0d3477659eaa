# Taking turns on a hot key

[Pipelining](pipelined-updates.md#turns-had-to-change) has since changed when a turn begins and ends.

## The problem

A hot key has several writers: its owners, in two versions during a rollout. With plain compare-and-swap the last winner
learns the new revision first and wins again, and the others' requests make the tail.

## The choice

The shard server keeps a line for each contended key. It sends the next writer's stale write right behind the present
one, so that it loses in the same commit and learns the new record. The key is then kept for that writer, for up to 25 ms.

I considered answering the loser from memory, without a batch. That answer would not be linearizable with a second
server in front of the same database, and would be wrong for a resend of a write that had been applied. Going through the
batch costs no extra commit.

`storeload -workload hot -clients N -fair=BOOL`, 6 s each, on a loaded machine. An operation lasts until its client wins.

| clients | turns | wins a second | p50 ms | p99 ms | longest ms |
| --- | --- | --- | --- | --- | --- |
| 2 | no | 513 | 1.8 | 54.4 | 260 |
| 2 | yes | 564 | 3.3 | 9.9 | 19 |
| 8 | no | 428 | 5.3 | 136.1 | 347 |
| 8 | yes | 615 | 12.4 | 22.2 | 34 |

Turns raise the median, because the lucky writer no longer supplies most of the samples. They cut p99 to under a fifth,
and the key takes more writes as well.

I first tested that near and far writers win about equally often. They do not (262 against 87), and should not: a writer
9 ms away is not in line while its reply travels. What turns promise is a bound on each wait, and the test now checks that.

The cost is that a loser who does not come back, because its update turned out to change nothing, holds the key for 25 ms.

## Guesses

A turn was a round trip to the client and then a commit, in which the loser learned the new record. On real machines that made about 5 ms for each writer of a hot key.
But a loser needs no truth, only something to write on: its next write is checked anyway. So a first try that loses is now answered as soon as its batch is decided, and the
answer is marked as a guess. A table releases nothing on it. The same saves a commit whenever a process updates a record that it has not seen, as all do after a cut.

Our first design returned the uncommitted revision. That is unsafe: if the batch is lost, the next leader gives the same revision to another value, and the write would replace a record
that it never saw. Making each leader skip revisions fails too, since two can skip from the same point. So the guess's revision is a digest of the revision and the value. It needs no
state in the server, and a server of an older build simply finds that it does not match.

`storeload -workload hot`, 2 s each, old and new in turn, on a shared machine. Loopback commits faster than batches are paced, so there nothing changed: 8 writers waited 8.0 to 8.2 ms.
For this table `strace` added 2 ms to each fsync. In the third round both builds were slow, for a reason that we did not find.

| writers | | wins a second | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 2 | after the commit | 186, 204, 177 | 10.3, 8.8, 10.5 | 16, 14, 26 |
| 2 | a guess | 285, 328, 167 | 6.4, 5.6, 10.9 | 16, 13, 32 |
| 8 | after the commit | 239, 223, 123 | 33, 34, 44 | 38, 51, 146 |
| 8 | a guess | 692, 637, 149 | 11, 12, 50 | 17, 23, 122 |

The cost falls on an update that loses and then fails, or changes nothing: it needs a read to confirm the guess.
