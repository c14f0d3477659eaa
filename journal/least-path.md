# The least that a request, a call and a write need

**The problem.** The machines spent 1.24 times [the floor's](roofline.md) CPU and 1.16 times its packets, and the goals were 1.08 and 1.03. The plan was to remove layers.
**The goals are missed.** The changes here save about 1.3% of the machines' CPU and 1.5% of their packets, by adding up the parts, and every layer that we suspected turned out to earn its place.
All hosts were shared, and nothing here was run on real machines or beside the floor.

## The least

| | needs | has | hand-offs between goroutines, from the code |
| --- | --- | --- | --- |
| a request that stays on its machine | 6 system calls: three sockets, each written and read | 9, since each read is tried again | 2 |
| | its text, header, request and context in the process | 7 allocations there, and none in the gateway | |
| a key | 4 system calls, for two writes and two receipts | 4 | 2 |
| a remote call | 4 system calls, and the callee's context | 4, and 3 allocations beside its values | 2 |
| an update | 2 system calls, and its value and record | 2, and 10 allocations | 1 |

`TestARequestACallAndAWriteKeepToTheirBudgets` in `e2e` holds real processes to these system calls, and to one more allocation than they make.

So the counts are near their least. On six machines of the rig at peak, a node took 127 µs for a request and a process 271 beyond the modules' work, with the kernel's part. Of those, Go's
scheduler and its polls took 58, allocation 30, and all reads of streams 3. No function of ours took 5. We therefore did not build a poller of our own, or run handlers on the reader's goroutine:
the profile bounds each at a few µs, of about 1,870.

## Each part alone

Variants took turns of 0.5 s in one cluster of 20 machines on the rig, at peak and with `--packet-us 80` ([patch](patches/path-turns.patch)). The figures are means of six runs, for each request.
A datagram between machines is a packet at both, and a packet costs 100 µs there.

| variant | nodes, µs | processes, µs | datagrams sent | booking p50, ms | |
| --- | --- | --- | --- | --- | --- |
| as it is | 153 | 566 | 4.30 | 34.4 | |
| without [overlapped claims](overlapped-claims.md) | 163 | 559 | 4.30 | 36.6 | |
| without bundles | 152 | 568 | 4.36 | 34.5 | Below |
| without the short cuts of `lifetime` | 159 | 582 | 4.30 | 35.0 | It stays. Package `context` would cost more than this variant, which only gives up the shared timers and links |
| no yield before a write | 152 | 567 | 4.38 | 34.5 | The yield stays |
| all machines send waiting messages at the same instants, every 4 ms | 152 | 561 | 4.31 | 34.4 | Not kept |
| that, and messages wait on quiet links too | 153 | 560 | 4.26 | 34.3 | Not kept. A quote's median rose by 2 ms |

**A wrong guess.** We expected common instants to save a quarter of the wake-ups, since one timer would serve all links and packets would arrive together. Voluntary context switches stayed at 6.6 a request.

**`express`** was turned off on six of twelve machines, in one run. Their nodes took 181 to 216 µs for a request, and the others 130 to 150. It stays.

**`batchpoll`** never runs on one core, so it was timed with `bench/run --only placewell --seconds 3 --warm-up 30s`, alternately, on both halves of a 32-core machine.

| | best rate, requests/s | booking p50 at that rate, ms |
| --- | --- | --- |
| with it | 10,069, 8,762, 15,523, 14,022, 15,324, 14,739 | 9.5, 5.3, 16.0, 19.9, 14.2, 16.6 |
| without it | 12,096, 11,271, 11,626, 11,847, 12,217, 12,618 | 13.4, 11.1, 8.1, 11.1, 16.7, 7.7 |

The first two searches each ended early, at one try with a p99 of about 60 ms. The median rate is a fifth higher with it, so it stays. At about 10,000 requests/s the p50 was 6 to 12 ms with it and 6 to 8 without.
So deleting it would not bring the median at the best rate down to Weaver's 6 to 11 ms. At 7,000 to 8,300 requests/s, which is about Weaver's best rate through its listener, ours was 2 to 7 ms. Weaver did not run on this host.

## What was changed

| change | what it gained by itself |
| --- | --- |
| **Bundles.** Two processes that call each other have two connections. Whichever sends now takes along what the other has waiting | 0.11 packets a request, and some in each of the six runs. Counting the chances on twelve machines had promised 0.34 |
| A node asks one witness whether it can be called, and the others only if that one is slow or fails | Two thirds of its TLS handshakes, which took 6 µs a request in the profile. By arithmetic, 0.06 packets |
| A lone update or `Put` gets its writer in the pipeline's own allocation | 4 allocations. Not timed |
| The store's client sends an operation again from one loop, in place of three nested ones | Clarity. Not timed. The ledger and the tables still loop, since they decide what to write next |

## What the work since v0.6.0 had cost

- **The witnesses** were the only cost that showed in a profile.
- **The datagrams' window and Reno** cost Larkspur nothing. On twelve machines at 0.9 of peak, under 0.002 calls or replies a request went on a stream.
- **The caller's address** is a part of the fingerprint, all of which takes 2 µs a request.
- **`Put`** still takes a second round trip when another process saw the record last. A blind write could drop a field that only a newer version knows, and a shard cannot tell, so that was not won back.

## What is left

On twelve machines a request took 10.85 packets: 6.6 between machines, 1.7 with the store, and 2.5 with its client. Pings were 0.04. The 6.6 carried 1.56 remote calls and 0.55 hops, where the floor's
layout has about 1.4 and 0.6. So the rest must come from fewer exchanges, through the layout and a load balancer that follows it, and from the gateway's own socket, whose hops share no packet with its process's calls.
