# Taking turns on a hot key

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
