# Where a write's time goes

## The problem

A booking makes four durable writes in a row. With [datagrams](datagrams.md) its median was still 32 to 45 ms where [the floor's](../bench/floor/README.md) was 29 to 34,
and leaders' hosts were 65% busy against 50%.

All figures are from real machines unless they say otherwise: virtual ones, whose packets go through a tunnel and whose disks are loop devices. Store hosts had two cores.
Variants took turns of 0.5 s in one cluster, about 30 each, in a shuffled order. There were two loads.

- **Larkspur** at 0.75 of peak on twenty one-core machines, which is 3,000 writes a second for each of two shards ([patch](patches/write-knobs.patch)).
- **Many clients:** 600 on twenty otherwise idle machines, with claims and their answers on one shard ([patch](patches/write-many-clients.patch)).

Two variants that behave alike differed by up to 0.3 ms in a write's median, so we judged small gains by the step that they shorten.

## The steps

Larkspur, at 8b9c7a6, in ms. A write's way to the leader and the receipt's way back are not among the steps.

| | p50 | mean | p99 |
| --- | --- | --- | --- |
| **a write, as its client sees it** | 5.4 | 6.7 | 31 |
| waiting for a batch | 0.27 | 0.39 | 1.7 |
| deciding it, lookups included | 0.09 | 0.18 | 1.1 |
| from then until the leader hears that it is committed | 2.7 | 3.2 | 9.2 |
| of that, sending the append and waking the leader's log | 0.09 | 0.13 | 0.7 |
| the leader's sync, of space that was written ahead | 0.52 | 0.66 | 2.7 |
| waking the follower's log | 0.02 | 0.05 | 0.4 |
| the follower's sync, beside the leader's | 0.56 | 0.71 | 3.0 |
| sending its acknowledgement and waking the sender of receipts | 0.12 | 0.15 | 0.8 |

So the floor's design, which is one and a half round trips and a sync, is most of the median. About 1 ms was ours to take. **Most of the tail is not the store's:** on idle machines a write's
p99 was 13 to 22 ms, and on Larkspur's busy ones 31 to 50. Flushes and compactions were not timed apart, but they are within the steps' p99s above.

A table's update took 0.3 ms more than its write at the median, and 0.9 ms on average. About 7% of updates lost their first try in these runs of two minutes, probably for keys that were not yet cached.

## A slow leader stayed slow

We expected many clients to cost a little more for each write. They cost nothing more, until a write took 20 ms. A client then pings, in case a datagram was lost. On a busy link other answers
prevent that, but on a quiet one every write had its ping. A ping goes over TCP, and costs about three packets. So the leader got slower still, and after 100 ms each client also searched for another.

The wait before a ping or a search is now twice the link's slowest recent operation, from 20 to 250 ms. Turns of 4 s, two or three each, with a rest between them:

| writes a second | a fixed wait: p50, p99 in ms | the leader's packets for each write | **kept:** p50, p99 | packets |
| --- | --- | --- | --- | --- |
| 6,000 | 8.3, 164 | 2.0 | 7.4, 22 | 1.5 |
| 9,000 | 208, 514 | 4.4 | 10.6, 48 | 1.5 to 1.6 |
| 12,000 | | | 23, 344 | 1.8 |
| 16,000 | | | 100, 675 | 1.6 |

A second after 16,000 fell to 3,500, the median was 4.6 ms. The price is that a loss which follows a slow operation is repaired later.

**A leader's busy share is no measure of its room.** Its host was 68% busy at 3,500 writes a second and 75% at 9,000, since batches grow with the load.

## What else was kept

| change | what it gained by itself |
| --- | --- |
| The log is written past the page cache, with `O_DIRECT` | A sync's mean fell by 0.02 to 0.08 ms at each replica, and a write's median by 0.1 to 0.3 ms in three runs. The store's hosts used 3 to 7% less CPU. |
| Small batches are 0.5 ms apart, not 1 ms. The interval grows back to 1 ms at 16 writes. | The wait for a batch fell from 0.40 to 0.19 ms on average. **It costs** 5 to 9% more CPU on the store's hosts at 3,000 writes a second. No pacing at all gained no more. |
| A missed receipt no longer pauses receipts for a second | Any slow write that the leader answered counted as a miss. So 1.4% of writes on calm hosts, and 9% on busy ones, took 2 to 4 ms longer. Now 0.3 to 1.2% ask for none. |
| One filter of all keys at the leader, and the shard's own rows in memory | Below |
| The settings are parsed only when they change | Each batch parsed and checked the whole map of shards. With the filter, deciding a batch fell from 0.09 to 0.05 ms. The two were not timed apart. |
| A client's write reuses its call, and takes a receipt without encoding it | Not timed. Package `kv` was about 10 µs of a request before. |

The first two cancel in CPU, so **at 3,000 writes a second the store's hosts spend what they did**: 803 µs a write without both, and 808 with them.

### Whole runs

479d325 and the same with these changes ran Larkspur in turn, at 0.65 of peak for 25 s.

| | booking p50, ms | p99 | the machines' mean busy share, % |
| --- | --- | --- | --- |
| before | 34.7, 39.1, 35.1, 31.9, 32.0, 38.0 | 112, 119, 98, 75, 63, 75 | 60, 63, 61, 59, 56, 56 |
| after | 40.5, 32.2, 32.5, 31.1, 28.6, 28.3 | 202, 125, 125, 136, 99, 75 | 65, 62, 61, 63, 59, 59 |

The median fell, but **the p99 rose, and we did not find why.** It also rose for searches, which use no store, and the planner chose another layout in each run. In one cluster, over 70 turns each,
the direct writes, the interval and the longer wait together took a write's p50 from 4.95 to 4.71 ms and its p99 from 21.4 to 20.8. They left the machines' CPU and packets within 0.3%.

### New keys

Pebble keeps a filter in each file, so a new key opened a file at every level. Each batch also looked up the shard's settings and losses, which are seldom written and so were never among the recent rows.

A leader now keeps one Bloom filter, of 16 bits for each row. It cannot forget, so it is built afresh, by two scans that rest, when its errors have cost about as much as that.
A new leader looks on disk as before until it has one. Reads outside a transaction do not use it.

On one shared host, with `storeload -rate 20000 -duration 150s -keep 1h`, once each, the leader's lookups took 25.6 s of its 177, and then 2.3 s of 162, plus 3.0 s for building filters.
A shard of tens of millions of keys was not measured.

## What lost

| option | result |
| --- | --- |
| The follower sends receipts from the log's goroutine | It saves the 0.12 ms hand-off, but holds up the acknowledgement and the next sync. A write's median rose by 0.16 ms. |
| The leader applies a commit on the socket's reader | 0.3 fewer context switches a write, and no gain in time or CPU beyond the noise. |
| One system call, `pwritev2` with `RWF_DSYNC` | No different from a write and a sync. |
| That call as a raw one, which does not wake Go's monitor thread | **It wins:** 0.14 to 0.25 ms off a write, and 8 to 20% off the servers' own CPU. But the collector waits for a raw call, so a stalled disk would freeze the whole server, where today it hands over and says why. |
| Giving the processor up before that call (`entersyscallblock`) | 8% off the followers' own CPU, and no gain in time. |
| `GOMAXPROCS=1` | 5 to 13% off the hosts' CPU, but a write's p99 rose from 17 to 23 ms, and a leader could never use a second core. |
| Both followers get every append at once | 17% more CPU, and slower. So choosing the follower better has little to gain. |
| The spare follower gets the log every 4 ms, or every 30, and not every 10 | 6% more CPU for no gain, or 4% less for 0.1 ms more. |

These were not built:

- **One `sendmmsg` for a batch's receipts.** It saves only the entries to the kernel, and a batch has two or three. A send's time is in the network stack.
- **Fewer acknowledgements from the follower.** They are 0.3 of a leader's 2 packets for each write. But reads wait for them, and so does the choice of the prompt follower.
- **Fewer allocations.** A batch makes about 140 at the leader, half of them in the Raft library. The allocator is 3% of the leader's host, and page faults were 0.2 for each write.

A leader's host at 3,500 writes a second was 60% busy in a profile: about 31 points for the server, 13 for the tunnel, and 13 for the kernel's workers, which serve the disk and the tunnel.
