# What a starved leader costs, and what a move costs

**The problem.** On 600 machines the booking's p99 through a rollout was 778 ms, and 306 ms in its median second. So a few bad seconds set the number. The leads moved about 50 times in each run, and we did not know whether that helped.

**Method.** A fifth of the fleet ran on hosts of the same shape: 120 machines on 30 hosts, and 4 shards on 12, at 50,000 requests a second. Each gateway logged the parts of every fourth booking ([patch](patches/lead-turns.patch)).

## What showed

- **In calm seconds the store is not the tail.** The median booking took 18 ms: 4.3 for its claim, 8.9 for three calls, and 5.0 for its commit. The slowest 1% took 68 ms, half of it in the hop and the calls, and half of them came through one starved host of 30.
- **One starved leader was the whole run's tail.** Its host lost 55% of its time for 9 s. Within 2 s its queue was over a second long. The run's p99 was 154 ms, where that of most seconds was 40.
- **The rule let it stay for 3.5 s or more,** so that a burst would move nothing. A host that had once lost a lead could not get one back for up to an hour.
- **Every move cost seconds, even between calm hosts.** For 4 to 8 s, up to half of all bookings did not overlap their claims. The simulation showed two causes, which are the first two rows below.

## The changes

| Change | The fault |
| --- | --- |
| A client keeps its connection to a former leader that still answers | It closed it, so that what waited there would be sent again. That also ended its subscription to receipts for a second. It could post nothing to the shard meanwhile, lost the receipts that the former leader relayed, and then cost that starved host a handshake |
| A process posts no leg of a commit if it cannot post the deciding one | A process that had yet to learn of the move sent the other legs. The gateway then waited 100 ms for a receipt of a write that nobody had sent |
| A lead leaves at the first reading in which its server is stalled for 30% of the time, if it had room for the 12 s before | See above. The memory of a host's old loads does not apply, since a sudden stall is not the lead's doing |

Variants took turns of 15 s in one cluster. In each turn a real-time program took 55% of one leader's host for 7 s. The hypervisor also took 22% of the machines' time, so the turns are noisy. Each cell has every turn, in order.

| | Seconds to the move | Bookings over 100 ms, % | Booking p99, ms | Bookings that did not overlap, % |
| --- | --- | --- | --- | --- |
| As it was | 4, 4, 4, 3 | 5.6, 8.5, 15.8, 7.1 | 168, 270, 341, 219 | 31, 41, 37, 26 |
| The connection alone | 4, 4, just before, none | 3.5, 7.7, 21.6, 23.3 | 133, 195, 356, 258 | 24, 27, 41, 36 |
| The legs alone | 4, 3, 4, 5 | 11.7, 9.3, 7.8, 24.9 | 292, 263, 210, 443 | 21, 20, 20, 47 |
| The quick move alone | 2, 1, 1, 1, 0 | 5.0, 2.6, 2.2, 4.2, 7.5 | 200, 148, 127, 216, 184 | 42, 21, 35, 23, 24 |
| **All three (kept)** | 2, 1, 1, 1 | **3.1, 3.5, 3.1, 3.8** | **148, 192, 159, 164** | **17, 14, 12, 13** |

So the quick move takes the slow bookings to about two fifths, and the other two gain nothing there by themselves. Together they take the bookings that do not overlap to two fifths, and each of those is about 3 ms slower.
In the simulation, a move between calm hosts had kept each process from posting for 0.5 to 0.8 s, and now does not at all. Its last slow booking came 0.4 to 1.1 s after the move, 0.2 to 0.4 s with the first change, and 0.1 to 0.2 s with both.

**So moves off a starved host help, and the sooner the better.** With 4 shards a spell delays nearly half of the bookings, and with 21 a tenth.

## Options that lost

| Option | Result |
| --- | --- |
| An urgent call leaves a starved owner of its key | Three runs in turns of 0.31 s gave a p99 of 47, 46 and 38 ms, against 50, 46 and 39. That call's own p99 fell in one run, from 9.8 to 6.8 ms. It would also give a busy record a second writer |
| Twice the shards on the same hosts | One run, on calmer hosts, had a median of 15.4 ms against 18. The store took 607 µs for a request in place of 430, and no host is then free to take a lead |
| The leader watches itself, and hands over to an heir that the managers have named | Not built. It would save half a second more. But servers that share cores stall together, and only readings of the same second show that |
| The new leader announces itself | Not built. Each client now fails about one write, at 10 ms, to learn of it. An announcement would bring all their searches at once |

**Wrong guesses.** We took the seconds without overlapping for a fault of the gateways' credit, which only reacted to the two faults above. We also saw the simulated shard stop for good after a move, and took it for a collapse.
The test had stopped the managers, and a new leader [waits for them](bugs/stale-reminder-serves-old-disks.md).

## What stands in the way

The first second of a spell still delays every write of that shard. About 700 commits are caught by each move or lose a receipt, and take up to 0.6 s. Overlapping then stays off at most gateways for 2 to 3 s.
