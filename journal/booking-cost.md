# What an atomic booking costs

**The problem.** `bench/booking` gave 0.87 times plain PostgreSQL's rate on four cores, and the goal is 2, or about 360 µs of CPU for a booking.
An atomic Larkspur booking was also slower than a plain one. Every figure here is from a busy, shared host, with Intel Xeon cores unless it says otherwise.

## The account

A booking took ten operations: a claim, three holds, two intents and a commit, and then its confirmation's read, write and deletion. It now takes six.
These counts for one booking are from counters patched into the leader, in a saturated run.

| Rows | Read | Written | Bytes in the log |
| --- | --- | --- | --- |
| Locks | 10 | 10 | 680 |
| Counters | 5.3 | 5.3 | 160 |
| The booking and the outbox | 5.4 | 4.9 | 390 |
| The claim, its tail and its alarm | 1.7 | 2.8 | 280 |
| The pending row | 1.7 | 1.8 | 65 |
| Sessions and the head, in one entry for 20 bookings | 0.3 | 0.1 | 110 |

| CPU for a booking, µs | Node | Program | Leader | Each follower | In all |
| --- | --- | --- | --- | --- | --- |
| c52af5d, at 3,000 a second on three cores | 87 | 187 | 295 | 97 | 771 |
| With riders and the overlap, at 6,000 on four | 96 | 134 | 211 | 64 | 587 |

Of the leader's profile now, a quarter reads rows, a sixth decides, a sixth stores and compacts, and an eighth reads requests. No function takes over 6% by itself.

## Kept

| Change | Effect by itself |
| --- | --- |
| **Riders.** A write that returns at once waits up to 250 µs for the transaction's next step, which carries all those for its shard. | The program went from 184 µs to 130, in one run each. On many shards it saves little. |
| No lock is looked up if the key's own row shows that it has none. Rows that came and went stay out of the filter. A generation is sorted before Pebble gets it. | Together, 1,008, 918 and 826 µs became 1,003, 919 and 799, on a saturated AMD EPYC host. That is no proved gain. Up to five lookups fewer should matter where there is no filter, which was not measured. |
| A generation is filled by the rows that last. | Not told from noise. A fixed size three times as large took followers from 73 µs to 47 and 54, in one run. |
| An Atomic route [overlaps](overlapped-claims.md) its claim and its commit with its hops. | Not measured alone. |
| **A call overtakes a record's first write.** It names the key, and a method that uses it asks the shard until the write is there. | One write less in series; see below. |

A rider's verdict is a bit in the answer's revision, so sessions and receipts needed no new field. One that is not simply applied is made again by itself.

The process now posts the commit, unless it has reads to check. So a gateway that loses its process no longer knows that nothing was written. It reads the claim, aborts, and reads again.
Without the first read, a claim that landed just after the abort could be called aborted, and still commit.
A draft of the overtaking let a method's own write ride ahead of its caller's. That was found by reading, and has a test.

## Not kept

Each ran once at 6,000 a second, on top of the one before it, with [these switches](patches/booking-knobs.patch) against 3661853c.

| | µs a booking |
| --- | --- |
| As it is | 587 |
| 2,048 operations under way for each client, not 512 | 586 |
| Large batches 3 ms apart | 580 |
| Huge pages for the store's heap | 587 |
| That with huge pages for Pebble's cache; with two processors for each process; with batches 6 ms apart | 602; 548; 557 |

We expected much of huge pages, since the profile looks like cache misses. On the saturated EPYC host they saved about 5%, and more operations under way about 10%, but only at a p99 of seconds.
The leader allocates about 36 KB for a booking. [Reusing a batch's map and sizing rows exactly](patches/booking-fewer-allocations.patch), against 4242fa6e, gave 190 and 208 µs against 204 and 226, where runs differ by 40.

Two designs were not built. Writes that ride in the commit would save most rows, but only on one shard, and only for a handler that does not wait to hear of a shortage.
A hot counter's holds need no combining, since its goal is met without that.

## Results

| Goal | Result |
| --- | --- |
| Twice PostgreSQL | **Missed.** Two runs gave 5,846 and 5,315 a second against its 4,187, or 1.40 and 1.27 times. Side by side, c52af5d made 3,993, 4,392 and 4,392 a second, and b0415f1e made 4,831, 5,846 and 5,846. |
| Four shards give 3 times one | Just met, by `storeload -workload booking`, which uses no riders. One shard on a core made 4,726, 5,479 and 5,157 a second, at a p99 of 390 to 880 ms. Four were offered three times its load, and made 14,555, 16,395 and 16,229, at 160 to 670 ms. |
| 30,000 takes a second from one counter | Met in two runs of three, by `storeload -workload take` patched to wait 2 ms before each step. It made 30,881 and 30,854 at a p99 of 57 and 71 ms, and 29,037 at 1 s. |
| An atomic Larkspur booking is no slower than a plain one | Met in one run, below. |
| Half of the store's CPU for a request | **Missed.** At Larkspur's rate the cost is [for each batch](write-wake-ups.md). On a real store host our code was under a fifth of the busy time, and the rest was the kernel and the host's network. |

Separate runs of the two workloads get different layouts. So one workload was given both kinds of booking, half and half, on six machines of the rig at peak, with `--crowd --room 1.3`.

| | Requests | Not done | p50, ms | p99 |
| --- | --- | --- | --- | --- |
| Plain, with four writes in series | 12,845 | 0 | 26.0 | 49.8 |
| Atomic, with three | 12,929 | 0 | 21.7 | 43.7 |

Before calls overtook writes, the two workloads took turns on twenty machines, on an EPYC host that lost much time to other tenants. Booking p50 was 99, 32 and 41 ms for the plain one,
and 84, 39 and 54 for the atomic one. None of its 166,000 bookings failed.
