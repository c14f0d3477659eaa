# One slow shard

**The problem.** Both runs on 600 machines [failed with no fault](where-the-time-goes.md#one-slow-shard). A hypervisor starved two of one shard's hosts, the writes that reached it tripled, and it stayed slow for a minute.
We had blamed the clients' retries, and planned to have the shard refuse claims.

**The result.** The runtime itself multiplied the load, in three ways that began at a delay of only 100 ms. With those gone, a shard at its capacity stays prompt. Beyond its capacity, its clients pace new work. That holds in the simulation, but [the next run at full size failed](#on-600-machines-again) for two other reasons.

## How it was reproduced

`store_calls_total` now counts a shard's calls by kind. There are two rigs.

- **Real processes.** `workloads/starved-shard.json` stops all three servers of one shard of four, in random stalls. With `--shards 1` the whole store is slow, and the gateways shed requests by their own rule. It showed the second amplifier below. It cannot overload a shard, since three machines' calls share their packets.
- **The simulation.** The real servers, ledger and clients run in simulated time. A starved host has one queue for all its packets, at a fixed cost for each, as the real hosts' tunnel had.
  There are 20 machines, 4 shards and 300 bookings a second, each with two deferred writes. Clients repeat a refusal for 10 s. [The lab](patches/slow-shard-lab.patch) is kept, and two of its cases are tests in `store/sim`.

## The amplifiers

| What happened | What it cost | Now |
| --- | --- | --- |
| A receipt that was 100 ms late counted as lost | The claim was written twice. A commit took up to five more operations in series, so a delay of 1 s used up a transaction's 5 s. Two such receipts in 256 requests ended a gateway's overlapping, for every shard | A receipt is lost only once the shard has answered a later write. One such probe serves all of a client's waits, and is sent only after twice the shard's recent delay |
| The deciding shard looked for a staged commit's write at once, and barred it if it was missing | A shard that wakes from a stall reads its sockets in any order. On real processes, about half of the commits with a write there were withdrawn, and made again the slow way | Only the fourth look bars. A gateway that knows of a refused write still bars at once |
| A client that had no reply for 250 ms asked every server who leads, and then asked for forwarding ten times a second | Up to 196 such calls a second, beside 490 useful ones. A search went on for 10 s, even while replies came | The wait follows the shard's recent delay, forwarding backs off, and any reply ends a search. A search that only silence has caused spares the leader |
| A retry of a running request took two writes and a read | | One write and a read |

A receipt from a stalled follower can come after the answer to the probe, so a client [then asks the leader for it](bugs/stalls-have-commits-repaired.md).

The first two also struck with no starved shard. A write's p99 on the real hosts was about 100 ms.

## Beyond its capacity

| Option | Why not |
| --- | --- |
| The shard refuses claims once its queue is old | Its cost is packets, and a refusal takes as many as a write. Its queue is in its sockets, where it cannot see it. Not built |
| The shard tells its clients its delay, or a threshold on the keys' hashes, as WeChat's DAGOR does | It needs a new field in answers and receipts, and every client can measure the same. When a threshold falls, ten seconds of retries come at once. Not built |
| A refused claim goes to another shard | A key runs at most once only because it has one place |
| Slots leave the slow shard | A move takes minutes of that shard's CPU, and these episodes last 10 to 60 s. Moving the lead is the quick form |
| Abort the transactions that meet the slow shard only at their commit | They have run, so the client cannot simply repeat them |
| **Each client paces new work, by the delay that it measures (kept)** | It needs no change of the protocol, and works with PostgreSQL and with older servers |

A client takes the least delay of the last three quarter-seconds, less the least of the last four seconds. The first leaves out stalls. The second leaves out distance and slow disks, up to 400 ms.
Each priority has its own rate limit and its own aim for that queue. A claim waits up to 0.5 s for its turn. Jobs, task claims, copies of requests and sheddable routes' operations wait up to 2 s, and are never refused.

These are single runs of 20 s. Each cell has the p50 and p99 in ms of the bookings whose keys lie on the starved shard, and then of those that only write there. All others took 3 and 4 ms in every run.

| A packet costs | Before | Without the amplifiers | With pacing too |
| --- | --- | --- | --- |
| nothing, with stalls of 40 ms | 34, 66; 24, 120 | 24, 57; 13, 50 | the same, since nothing is paced |
| 1 ms, which is about the capacity | 3,609, 8,400; 2,453, 7,702 | 83, 176; 45, 95 | the same |
| 1.4 ms | not run | 943, 1,465; 473, 758 | 1,003, 4,979; 444, 559 |
| 1.6 ms | not run | 5,611, 13,945; 2,550, 11,286. **294 aborted or unknown,** 48 refused | 4,594, 11,760; 639, 1,373. **None aborted,** 330 refused for 10 s |

The last two rows had the leads held still, and an aim of 240 ms. The row for 1.4 ms shows the price: pacing lengthens the tail of a shard that would have coped, since its batches grow with its queue.
With 40% of the bookings at the ordinary priority, at 1.4 ms, every critical one was done and 180 of 605 others were refused.

Those runs came before two later changes: searches that spare the leader, and a quicker and stronger start of pacing. With two shards and a sudden overload of about 1.4 times, the two together took the p99 of the bookings that only write there
from 6.0 and 6.9 s to 1.2 and 1.0 s, in two seeds.

Beside jobs that keep 400 writes under way at a shard near its capacity, the median booking took about 340 ms, and takes 50 to 170 now that they yield. The jobs wrote 4,000 to 17,000 rows in 5 s, against 12,000.
A client that has never seen its shard quick takes the queue that it finds for the base delay, and yields less.

## What failed

- **Even turns made things worse.** Writes that had gone in bursts then each took a packet, and the median booking beside those jobs rose from 0.34 to 1.2 s. Turns now begin together, every 100 ms.
- **A limit that only rose and fell by a factor** swung between 10 and 140 claims a second, where 75 were usual. The retries that had gathered filled each rise before their queue showed, and one such swing aborted 32 bookings. A proportional term ended that.
- **Each turn fixed the time of the next.** A turn that was given at the lowest rate then held a gateway for seconds after the shard had recovered.
- **An aim of 120 ms for ordinary routes.** On real processes with stalls of 150 ms, and no overload, 3,241 attempts were refused and some requests took 10 s. At 250 ms none was refused.
- **Sleeping between the looks for a staged write** deadlocked the simulation that orders every message. Counting looks needs no clock.
- **Moving the lead.** The first run on real processes after these fixes aborted 18 transactions, where the old code had aborted one. In both, the lead had moved to a host that was as starved. [That rule has changed](store-leads.md#chasing-the-hypervisor).

## On real processes

The old and new code took turns on three cores, with three seeds. One shard of four ran for a twentieth of the time, in stalls of 150 ms, under 1,000 requests a second. No request failed in any run.

| | Before | After |
| --- | --- | --- |
| Booking p99, ms | 1,173, 1,215, 1,905 | 790, 810, 909 |
| Its p99.9 | 1,583, 1,681, 2,422 | **1,934, 1,943, 2,496** |
| Writes a second that were made again the slow way | 125, 112, 146 | 0, 0, 0 |
| Calls a second that looked for the leader | 30, 32, 32 | 2, 0, 1 |

We did not find why the p99.9 is no better.

## On 600 machines, again

A run at `441bdcca` **failed too.** It had the first two fixes and pacing, but not the later changes to searches and pacing. The starved shard's load did not rise. There were two other causes.

1. **A hand-over failed, and was not tried again for 77 s.** One leader lost half of its time, and its followers none. Its batches took 0.5 to 0.8 s, and 38,914 requests were refused to the end.
   A leader held new writes for only 0.3 s while it waited for those under way, so the leader that most needed to hand over could not. The managers then blamed the successor for a minute.
   It now waits up to 1.2 s, and a starved leader's failure is tried again within 4 s. `TestASlowLeaderCanHandOver` failed in four seeds of four without that. It has not been run at size.
2. **Waits for locks spread to every shard.** After a zone's return, one shard's only current follower lost 61% of its time, and batches took up to 1.5 s. Every shard then had 6,000 to 10,000 `list_locks` a second, 5,000 `ask` and 1,600 `abort`.
   70,091 requests were aborted, and it had not recovered after 29 s. The simulation gave the same calls, and [showed why](bugs/slow-shard-stops-and-loads-the-others.md). Fixed time limits stopped the slow shard altogether,
   and the gateways' aborts of the commits that waited for it then loaded the others.

## What stands in the way

- **About half of a shard's load cannot be paced.** It is the writes of transactions whose keys lie elsewhere, and no gateway knows beforehand which shards a request will use. A shard with under half the capacity that it needs still falls behind.
- **A change of leader at a saturated shard costs seconds,** since every posted write is then repaired and every client searches.
- **A process has no priorities among its goroutines.** A job or a task that fills a module's cores still delays that module's bookings.
