# Updates: guessing, combining and turns

**Problem.** A booking's latency is mostly store round trips in sequence, and one key is in 6.5% of bookings. Read, then
compare-and-swap, is two round trips at best, and one key commits at most one swap for each of them.

## Write on a guess

An update runs on the last record that the process saw, or on none, and swaps at once. A lost swap returns the truth, so a
wrong guess costs what the read would have. Nothing is released on a guess: an error, a panic or a no-op waits for a store
operation that began after its caller arrived.

Round trips for an update, with a million existing keys drawn by Zipf 0.99 and 4 MiB of guesses (`BenchmarkGuesses`, a million
updates from cold):

| owners that share the keys | 1 | 10 | 50 |
| --- | --- | --- | --- |
| round trips (reading first: 2) | 1.38 | 1.21 | 1.04 |

A new record always takes one. The cache stayed small because more than 1% of updates miss at each of these sizes, so it
moves the mean and not the p99.

## Combine, without a second code path

The waiting updates of a key share one write. I meant to decode once, run all the functions on the value, and encode once.
That needs a deep copy to undo a failed function, a way to find which caller made the record too large, and an argument that
a batch gives what its updates would have given one by one (a time loses its zone's name when stored). Instead each update is
a function from stored bytes to stored bytes, and a batch is their composition. A whole update costs 1.5 µs, or 2.1 µs with
two forms: at 30,000 a second, 6% of a core. The faster way was not built.

## Turns

Combining does nothing between processes, and the last winner knows the new revision first. So a shard queues the writers of
a contended key, and keeps the key for a loser until it is back. `BenchmarkHotKey` has both ways: 30,000 updates a second for
5 s, open-loop, two versions, a real three-replica shard, 6 cores of a host at load average 24.

| writers | racing: p50, p99 ms | with turns: p50, p99 ms | with turns: the worst writer's p99 |
| --- | --- | --- | --- |
| 1 | 2.4, 15 | 1.7, 24 | 24 |
| 2 | 8.7, 1,945 | 2.1, 17 | 20 |
| 4 | 610, and 6% failed | 2.9, 11 | 12 |
| 8 | 70, 4,839 | 6.0, 23 | 27 |

Racing starves outright, from two writers up. A likely reason that it gets worse by itself: a loser's batch grows, takes longer to
run again, and so loses again. With one writer the two are the same code, so that row shows the noise. A second run with turns,
at load average 80 to 90, gave p99s of 9, 15, 13 and 150 ms; in the last, other keys were at 107 ms too.

The median grows with the number of writers, as each waits for a round of the others. A loser whose update turns out to be a no-op
does not come back, and holds the key for the whole turn (25 ms); that case was not measured.

On real processes (`workloads/hot-key.json`, 4 machines, load average 96) the same rate went through a convertible rollout with
nothing failed and every count exact. Thirty updates in sequence took 370 ms at the median. Their p99 was 551 ms before the deploy
and 975 ms from then to blue's exit, when the key has 8 writers for a moment. Requests for other keys had a p99 of 40 ms.

## Checking

Porcupine checks 400 seeded histories of three processes of two versions, with refusals, lost requests, lost replies, late writes
and impatient callers. It found no bug, so it was tried on four broken versions:

| break | first seed that catches it |
| --- | --- |
| a no-op or error is released on a guess | 1 |
| a write of unknown outcome is run again | 1 |
| a caller who gives up during the write is told "refused" | 3 |
| a stale form stays marked current | 5 |
