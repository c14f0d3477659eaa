# slow-shard-stops-and-loads-the-others

**Found by** a run on [600 machines](../slow-shard.md#on-600-machines-again). One shard's batches took up to 1.5 s. Every other shard then got 6,000 to 10,000 `list_locks` a second, 5,000 `ask` and 1,600 `abort`, and 70,091 requests were aborted.

**Reproduced** in the simulation, by delaying the packets of one shard's followers. With commits of 1.5 s a healthy shard got 8,288 `list_locks`, 4,962 `ask` and 1,779 `abort` a second, which is the same mix.

**Cause.** There were two steps. First, fixed time limits turned a slow shard into one that served nothing.

| Limit | What happened beyond it | Now |
| --- | --- | --- |
| 2 s for a batch, with its wait for a place, and for a read | The batch was given up but still committed. The leader forgot it, so the batches that followed were rejected. Every client dropped its path, and sent its writes again | A replica that leads has 10 s, as its clients do. Its batches fail at once if it is deposed. PostgreSQL's servers keep 2 s, since another of them may serve |
| 1 s to answer a search, which took two quorum rounds | No client that had dropped its path found the leader again | It takes one round, and has the time of any read |
| 2 s for a receipt | Every posted write was repaired at the slow shard, in up to five steps | Up to 5 s, for as long as the leader answers pings |
| 3 s for a round of resolutions | Staged commits stayed undecided, until somebody asked or the hunt came | 10 s |

Second, each gateway that could not finish a staged commit tried to abort it, for up to a minute. An abort waits for the decision. It came back every 100 ms, and its shard asked about it every 25 ms. That made 90 calls a second for each, all at a healthy shard.

**Fix.** An abort waits in its shard once, and then in its client, with pauses that grow to 1 s. A shard asks about any key less often while nothing changes there, down to four times a second.
A transaction that newly waits, or a lock that is freed, brings back the full rate. So a deadlock that closes late is found up to 250 ms later than before, and any other as soon.

**Wrong guesses.** We had blamed the clients' retries and hot counters. The workload's bookings contend on nothing: each puts its own row and gives to a counter, and gives never wait for each other.
Asking less often, by itself, would have left the slow shard serving nothing.

**Measured** with [the lab](../patches/slow-shard-lab.patch), in single runs. The fault lasts 20 s. Calls are those of one healthy shard, in the worst 4 s of it.

| Commits take | Shards, bookings a second | Calls a second, before and after | Unknown, before and after | Refused for 10 s, before and after |
| --- | --- | --- | --- | --- |
| 1.3 s | 2, 500 | 74,900 and 720, where 1,170 are usual | 1,750 and 0 | 1,554 and 2,421 |
| 1.4 s | 3, 300 | 12,600 and 500, where 590 are usual | 743 and 0 | 230 and 1,011 |

The refusals are now those of pacing, and all have their keys on the slow shard. Every booking was quick again 4 s after the shard was.

**On real processes,** `workloads/starved-shard.json` had all three servers of one shard stand still for 60% of 15 s, in stalls of 0.5 to 1.5 s. Each run had 35,941 requests, and no wrong answer. That does not overload a shard, and the old code did not collapse.

| Build | Booking p99, ms | Aborted |
| --- | --- | --- |
| Before | 1,830, 2,386 | 0, 0 |
| Waiting up to 5 s for any receipt | 3,471, 3,471, 3,595 | 10, 0, 0 |
| The same with 2 s, as before | 2,350 | 0 |
| **Waiting past 2 s only while the leader answers pings (kept)** | 1,785 | 1 |

**Why the real shard stayed slow** is not proved. The first limit above would do it, since rejected batches and repeated writes all still go through the starved follower's log. Two more suspects come from reading, and were neither measured nor changed.
A link to a follower carries 256 KiB in each round trip, which also bounds a catch-up. And clients ask for receipts only while they reach all three servers, so a zone's return gives the starved follower all the receipts to send.

**What is left.** A leader gives up a follower that takes 1.5 s to answer a ping, so a shard whose followers are all that slow is down. Its staged commits then cost the others a few calls a second each.
A read that waits for a lock still comes back ten times a second.

**Tests.** `TestAShardWhoseCommitsTakeOverASecondAbortsNothingAndLoadsNoOther`, `TestWaitsForAShardThatCommitsNothingCostTheOthersLittle` and `TestALongWaitAsksSeldomAndItsDeadlockIsStillBrokenSoon`. Each failed before the fix. The first two need `-seeds 40`.
The old limits on batches and receipts fail the first in only about half of its runs, since that depends on how the batches bunch. The old limit on a search fails it always.
At 500 bookings a second on two shards, the followers sometimes lost their leader even after the fix. We first blamed pings, and then the simulated network's window, and widening that only made it worse. The likely cause is the link's own window, below.
