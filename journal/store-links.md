# The links between 600 machines and 24 shards

## Today

Every process connects to every store server by itself, and its writes and their receipts go as [datagrams](datagrams.md). A quiet link then costs what a busy one does,
so the threshold for receipts and the node's proxy, both described below, are gone.

At 3,500 writes a second on real machines, a leader moved 1.96 packets for each write with 600 clients, and 1.89 with 40. About half were to and from its followers.
Its host spent 379 and 378 µs. What many clients did add was [a ping for each slow write](write-latency.md#a-slow-leader-stayed-slow).

The next four sections were measured over TCP alone.

## The problem

Every client opened a connection to all three servers of every shard, and green did so again in each rollout. And a link to one of 24 shards carries a 24th of the traffic.

## Counting

A client's packets for each write, in and out, with random arrivals. `storeload` counted them, with each server behind the rig's wire (`bench/rig/wire.c`) and a round trip of 1.6 ms.
One run of 12 s each.

| writes a second on the link | 7 to 9 | 12 | 20 | 30 | 60 | 120 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| receipts from 25 a second, as it was | 2.87 | 2.63 | 2.69 | **3.37** | **3.03** | 2.67 | 2.43 |
| receipts from 80 | 2.74 | | 2.43 | 2.25 | 2.17 | 2.65 | |

We expected quiet links to be the dearest. They cost at most 0.45 more than a fleet of 20 pays, which is 5% of a request's 11 packets. The dearest were those just busy enough for receipts,
which is where the owners of keys would be at full size. So receipts were made to begin at 80 writes a second. Most writes of a large fleet therefore took two round trips, and not one and a half.

## Options

For Larkspur at full size with 24 shards, a machine sends 458 operations a second: about 200 from its gateway and 260 from its program. The packets are derived from the table above.

| | a machine's packets for each operation | the store's | more round trips | a process's handshakes |
| --- | --- | --- | --- | --- |
| as it was | 2.75 | 2.75 | 0 | 72 |
| a process connects only to the leaders that its node names | 2.75 | 2.75 | 0 | 24, and more at each failover |
| **processes use their node's links** | 2.45 | 2.45 | 0, and a local hop | 0 |
| one link to a nearby store server, which forwards | 2.1 | about 5.5 | 1 for each write, so 4 a booking | 1 |

Only the third was built. The last gains nothing at the store: a forwarding server has under 500 operations a second for each shard, so a millisecond gathers hardly more than one.

The hop takes 10 µs and one allocation in `BenchmarkProxyHop`, plus two context switches that it leaves out. It saves 0.3 packets on every operation of the machine, the gateway's too.
In a rollout on 6 machines with 12 shards, 26 processes opened 936 connections to the store without it, and none with it. Those two runs had different layouts and a busy host,
so they say nothing about latency. The hop's effect on a booking has not been measured on machines with one core.

- **The node forwards a call once and unchanged.** It could have made the write under its own ticket, which is less code. But then a paused node would stop its processes'
  writes, and they could not safely be sent another way. Now a process connects by itself after 1 s of silence. The version fence is the shard's, as before.
- **A busy link leaves the node**, at 100 operations a second. It has no acknowledgements left to save, and can have receipts. That takes six handshakes, so a process's
  handshakes follow its own traffic, and not the fleet's size.

## What a leader costs

A leader on real machines used 2.4 cores for 9,100 operations a second. At 2.36 packets of 90 µs each, and about 0.45 cores for 1,000 batches, that is what the packets predict.
With 600 clients and 11,500 writes a second behind the wire, a leader moved 2.6 packets for each write, its followers' included, and its own process took 70 to 80 µs.
No part of that stands out: reading sockets 24%, deciding batches 17%, Go's scheduler 16%, replies 12%, the log 12%.

The floor is two packets for each write, so the leader is within about a fifth of it. Removing its scheduler altogether would save under 5% on such machines, and nothing was changed.

| shards for 275,000 operations a second | a leader's cores | a host with one leader and two followers | with two leaders |
| --- | --- | --- | --- |
| 16 | 4.0 | 4.8 | over 8 |
| 24 | 3.0 | 3.8 | 6.7 |

These are estimates. They show that two leaders fill a host, which is why [the managers spread them](store-leads.md).

## One key

An update's function runs at the key's owner, so each further owner adds a round trip to every update. The rate is no limit. In the simulation (`TestLatencies`), at 3,000 updates a second,
p50 and p99 in ms:

| round trip | 1 owner | 2 | 3 | 4 | 8 | 8, in a cut |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 ms | 2.5, 3.8 | 3.2, 5.6 | 3.7, 6.2 | 4.3, 7.2 | 6.8, 11.7 | 8.9, 17 |
| 2.4 ms | 4.2, 6.4 | 6.4, 10.8 | 7.6, 12.7 | 9.0, 14.9 | 14.3, 25 | 21, 43 |
| 3 ms | 5.2, 8.0 | 8.1, 13.9 | 9.6, 15.7 | 11.1, 18.6 | 18.2, 31 | 28, 65 |
| 2.4 ms, before | 4.2, 6.4 | 6.4, 11.1 | 7.6, 12.4 | 9.0, 15.1 | 14.6, 30 | 26, 56 |

Before, an owner forgot that a key was contended whenever it had no update of it, and then sent a pipeline of writes that all lost. Remembering took eight owners from 0.48 writes
an update to 0.28. Their p99 is now one round of the owners plus a commit, which is the least that turns allow. At 30,000 a second one owner has a p99 of 6.7 ms, and eight have 42.
