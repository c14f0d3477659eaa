# A write in one and a half round trips

The options and figures here are from when links were TCP alone. [Datagrams](datagrams.md) later removed the thresholds, the extra connections and the hold.
[The last section](#the-exact-rules) gives today's rules.

## The problem

A booking makes four durable writes in a row. Each went from the client to the leader, to a follower, and back the same way. On separate machines that is 8 of a booking's 14.3
round trips, and about 20 of its 38 ms.

*Real machines* below are virtual ones, 1.2 to 1.9 ms apart, whose packets go through a tunnel on their own cores. Their speed drifts by a factor of two within a minute. So variants
took turns of 3 s by the wall clock inside one running cluster. The *small rig* is the rig with 8 machines at half load and `--packet-us 80`, on a busy host, with 8 seconds for each variant.

## Where a write's time goes

Real machines, 16 clients, 3,200 writes/s, a leader with 4 cores. Medians, in ms, of a write that took 5.0:

| to the leader and back | waiting for the next batch | deciding it | its commit | of that, a sync |
| --- | --- | --- | --- | --- |
| about 2.2 | 0.26 | 0.06 | 2.4 | 0.45 at the leader, beside 0.6 at the follower |

At 8,800 writes/s the wait for a batch was 0.42 and the commit 2.8. So the cheap waits were small, and most of our guesses about them were wrong.

- **Timers.** Go's oversleep by up to a millisecond, but arrivals wake the poller, and the bucket makes up the rest. There were 1,000 batches a second, and a write waited for half an interval or less.
- **Four transactions at once** bound once a commit took 4 ms: on a slow leader with 2 cores (a write's p50 was 7.6 ms, and 6.5 with 16), or at a long round trip. Now 16 may run.
- **A batch every 0.5 ms** took 0.1 to 0.4 ms off a write, for 0.15 to 0.3 more cores at the leader, and 6% more CPU on a shared host. That is under 5% of a booking. No pacing at all was no better,
  since batches then queue for the disks. The interval stays at 1 ms.
- **Strain**, which spaced batches when cores were short ([store-cost.md](store-cost.md#the-second-pacing-came-too-late)), showed no gain on real machines. On one shared host of 4 cores, 70% busy, it saved
  1.6% and 4.7% of the CPU in two pairs. It is gone; c978008 removes it. `bench/run`'s best rate was not measured without it.
- **The rests** of flushes and compactions stay. At 8,800 writes/s, in turns of 15 s for 270 s, a write's p99 was 9.9 to 10.9 ms with them and 11.0 to 12.3 without, at five clients of six.
  The sixth had 12.2 and 11.2. Four whole runs before that had shown nothing but drift.
- **Reads** were left alone. They ride on the next batch, and are on no booking's path.

## Options

1. **The leader answers**, as before.
2. **The follower sends a receipt.** Kept. [The last section](#the-exact-rules) describes it.
3. **The client writes to the leader and one witness at once**, as in CURP. [The prototype](patches/store-witness.patch) is unsafe, and only bounds the gain: its leader answers before its own sync,
   and it ignores conflicts, which need the slow path and are the rule for a hot key.

| | a65e469's commit | 1, with 16 at once | 2 | 2, batches every 0.5 ms | 3, a bound |
| --- | --- | --- | --- | --- | --- |
| real, writes alone: p50, p99 in ms | 5.0, 8.9 | 5.0, 9.1 | 4.2, 10.2 | 3.8, 8.1 | 2.7, 7.6 |
| the client's packets for each write, about | 2.5 | 2.5 | 2.85 | 2.8 | 4 |
| small rig, 1.6 ms: booking p50, p99 | 38.5, 53.9 | 39.2, 53.0 | 35.1, 56.3 | 35.2, 52.2 | 28.7, 42.3 |
| packets a request there | 13.4 | 12.9 | 13.6 | 13.7 | 15.5 |
| small rig, 5.6 ms | 95.6, 113 | 91.8, 112 | 80.6, 99 | 78.0, 101 | 65.0, 84 |
| so, sequential round trips | 14.3 | 13.2 | **11.4** | 10.7 | 9.1 |
| 8 real machines, 55% busy | 36.5, 78 | 37.0, 67 | 32.7, 73 | 37.4, 84 | 27.4, 66 |
| the same, a calmer run | | 30.4, 59 | 27.7, 61 | 27.0, 59 | |
| the same without BBR, and a hold of 10 ms; the busiest 82% | | 32.1, 73 | 30.5, 79 | | |
| 62% busy, with a slow leader | 44.4, 89 | 41.3, 95 | 42.8, 111 | 40.5, 87 | 37.1, 125 |
| 66% busy, the busiest 79% | 40.9, 105 | 38.3, 88 | 43.4, 121 | 37.7, 113 | 55.1, 157 |

Receipts take a tenth off a booking's median while cores are to spare, and 0.8 ms off each write. **They did not lower the p99** at 1.6 ms, which is made by machines that wait for their cores.
They cost those machines about 2% more packets and CPU, so near saturation they gain nothing, and the last two rows suggest a loss. On a shared host, where a round trip is free, they cost 4% of the CPU.
We left them on there, so that every fault test on one host runs the path that a fleet runs.

The witness is the quickest while cores are to spare, even in its p99 on the rig. But it costs 9% more CPU, and was by far the worst in the tail at peak, which is the number that matters. It would also need
a recovery from witnesses that is safe with wiped and old disks. It was not built.

## Decisions within the kept design

- **The receipts travel in a message after the leader's sync**, not in the append. The two syncs then run side by side, and the log's format stays. That message shares a packet with the next append when it can.
- **The follower checks no stamp.** The leader relays only on a chain of which one command has been applied in this term, and every later command of that chain applies if it commits.
- **Only applied writes get a receipt.** It is three numbers, and true whichever try it answers. A loser already gets a guess at once.
- **The leader's reply is held back, not left out.** Without it the client would need a timer for each write, and a stalled machine or disk would set off a wave of second tries. And the leader must
  acknowledge the requests anyway. With a hold of 20 ms and 200 writes/s, a write had 0.25 replies, 0.06 bare acknowledgements from the leader, 0.87 receipts, and 0.25 bare acknowledgements of those.
  So the goal of no more packets was missed by about 0.4 for each write: a triangle has no link that is used both ways.
- **The hold is 20 ms.** With 10 ms, receipts cost the machines 4.4% more packets and 3.5% more CPU, against about 2% of each.
- **A quiet client asks for no receipts.** Each would cost it a reply and an acknowledgement besides.
- **The streams have connections of their own.** On the ordinary ones, the follower that is spare would be pinged three times a second for ever.

## BBR and spared acknowledgements

With receipts a write's p99.9 rose from 9 to about 20 ms, which is the hold. We first blamed stalled followers, and halved the hold. The cause was the kernel's congestion control, BBR on these hosts.
By its design it cuts its window to four segments for 200 ms of every 10 s, and our readers acknowledge only one read in six. A link with traffic both ways seldom notices, but receipts make links one-way.

| four clients' range, 8,800 writes/s | a write's p99, ms | p99.9 |
| --- | --- | --- |
| BBR, the leader answers | 7.0 to 7.5 | 9.0 to 9.5 |
| BBR, receipts | 8.0 to 16.3 | 18.5 to 23.8 |
| BBR, receipts, and the servers spare no acknowledgements | 7.5 to 9.1 | 9.9 to 22.7 |
| Reno, the leader answers | 7.3 to 7.6 | 9.3 to 9.9 |
| **Reno, receipts** | 7.1 to 7.4 | 10.2 to 12.5 |
| Reno, receipts, one acknowledgement in three reads, which took a fifth more packets | 7.2 to 7.6 | 9.5 to 10.6 |

So links now replace BBR by Reno. All the figures for bookings above, but for the one row, were taken with BBR. Large transfers over a long network were not measured with Reno.

## How it was checked

The simulation of consensus takes a relay as a promise: the entry must be applied in its place, and every later read must see it. 150,000 seeds relayed 3.7 million entries and broke none.
Each of the nine new rules has a scripted case that fails without it. We broke seven of them under the random runs too, and 4,000 seeds caught each.

`TestPowerLossAtOneHolderOfARelayedWriteAndAWipeOfTheOther` passes, and finds 5 violations if the leader relays before its sync, and 588 if the follower does. The simulation of recoveries has
the episode `lose-relayer`. `TestUpgradeUnderLoad` passed from a65e469. New clients were not run against a shard that still has old servers.

## The exact rules

These are as of 60f4dca.

The leader gathers writes into a batch, and the batch is synced on a majority before any of them is answered.

| shard | who answers | round trips |
| --- | --- | --- |
| three embedded servers, if the write is applied at its first try and its process is connected to all three | the follower that completes the majority | 1.5 |
| any other case on the embedded engine | the leader | 2 |

A process subscribes at each of the three servers, on its ordinary connections, however seldom it writes. The follower sends it a *receipt* as a datagram.
The leader's own reply waits in its connection's queue until 1,200 bytes have gathered, or anything else is sent.

A process that has had neither pings the leader, and the answer brings the reply. It pings after 20 ms, or after twice the time of its slowest recent
operations, [up to 250 ms](write-latency.md#a-slow-leader-stayed-slow). If the reply comes first and that late, the process asks for no more receipts until each server has answered a call.

1. The leader sends an entry and syncs it, side by side.
2. Once its own sync is over, it sends one follower a *relay*: the entry's term and index, and a message. That follower must be trusted and hold its seat.
3. The follower gives out the message once it has synced that leader's log as far as the entry.

A relay is not logged or sent again. The leader's reads wait for every entry whose relay it has sent, so they see whatever a follower has announced.
Groups of other sizes send no relays.

## A test on real files

An outside check passed a build that sent receipts before the disks had the write. Killing a process leaves the kernel's cache intact, so such a check can hardly notice.
`TestAReceiptComesOnlyOnceAMajorityOfDisksHaveTheWrite` takes what each disk has synced at the instant of each receipt, and reads the logs from that. It catches four such builds:
the follower does not wait for its disk, the leader does not, the log is not synced, and the log writer reports a write before it makes it.
