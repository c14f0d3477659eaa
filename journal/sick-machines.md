# Steering around a sick machine

**Problem.** A machine that is frozen, slow or lossy passes every health check. The goal was a booking p99 within 1.5 times the steady figure from 1 s after the fault.
All runs are `trial fleet --scenario tail` on twenty real one-core machines, about 62% busy, through rollouts. A rollout alone raises p99 by 1.6 to 2 times on those hosts.
The figures leave out the requests that the struck machine's own gateway took.

## Which signal

| signal | verdict |
| --- | --- |
| The delay of each hop, from a second number in each reply | Not built. A single slow sample would scatter calls off their partners on every stall of a host, and a caller has too few calls to one peer to see a loss of 2% |
| Each gateway counts the time slots in which it had a late call, leaving out its worst peer | Not built. It sees about three late calls a second from a lossy machine, which is too few |
| A gateway passes requests on when its own process lags | Not built. In a general overload all would, and the extra hops would deepen it |
| A shorter minimum for TCP's retransmission timer | Not built. Hosts stall for longer than that, and delayed acknowledgements would then be resent |
| **A ping after 100 ms of silence** | Kept. Calls leave a frozen peer after 150 to 200 ms, where it took 500 to 700. A slow call on a quiet link costs one more ping |
| **The machine's CPU, and its kernel's count of resent and out-of-order segments** ([now also datagrams](#loss-since-datagrams)) | Kept. Both go in its report, and the manager, which sees every machine, moves the weights in one step if the others have room |

A machine that was down starts again from a weight of zero. When every replica lags, a call now stays with its partner, so the weights still hold.

## What the runs showed

| p99 from 1 s after the fault, over the steady figure | with those signals, at peak | the same, at 0.9 of peak | and with the two fixes below |
| --- | --- | --- | --- |
| frozen for 7 s | 18 | 22 | 2.3 |
| three times slower | 7.9 | 2.0 | 1.6 |
| loses 2% of its packets | 2.5 | 2.3 | 2.2 |
| a shard's leader is frozen | 2.4 | 1.5 | 1.2 |
| killed | 1.1 | 2.3 | 3.5 |

Each column is one run, and the second also has a newer limiter. The last kill fell in the seconds of blue's exit. We did not run this scenario without the signals, so what they gain by themselves is not known.

**Calls that wait make clients blame the wrong gateway.** For 4 s after a freeze all was well, and then the median rose from 23 to 150 ms. We suspected a repair, the limiter and the store.
Counting each gateway's requests showed half of them with a third of their usual rate, and the others with up to three times theirs. The calls that were on the frozen machine waited 8 s.
Their clients timed out after 4, and then avoided the healthy gateways through which they had come. So a router now waits only 3 s for a silent peer that the manager has dropped too.
That has a price: in a pause of 3 to 8 s those calls end as `unknown`, where they used to succeed. There were 41 of them in this run. We chose it since most machines that are silent for 3 s do not come back.
Answering `running` early would keep both, but a gateway cannot tell such a request from a slow one.

**Fast weights swung.** When one machine of four was ejected, the other three took turns at 100% for 8 s. Each was cut to a weight of 1 or less in turn, while the ejected one came back by 0.1 a second.
A saturated machine now loses a step from its present weight, weights below zero move 2.5 times as fast, and ejection needs the others to stay under 78%.

## Remembering slow replies earned nothing

A reply that had queued for 50 ms used to mark its link as lagging for up to 5 s, and calls and keys then left it. To compare designs on hosts that drift, one run
[switched between them](patches/steering-in-turns.patch) by the clock, at 0.6 of peak. A partner counts as backed up when it has more calls under way than a bound, given here in terms of its usual number.

| design | steady p99, ms: the median of 9 turns of 4 s | p99 with a machine three times slower: the median of 8 or 9 faults | the worst of those |
| --- | --- | --- | --- |
| marks, and a bound of twice plus 3 | 127 | 114 | 1,506 |
| no marks, the same bound | 149 | | |
| marks, but not for keys, the same bound | 121 | | |
| marks only for keys, and a bound of 1.5 times plus 1 | | 81 | 3,172 |
| **no marks, and a bound of 1.5 times plus 1 (kept)** | 107 | 105 | 839 |

The differences are within the noise, which is about a fifth, and each fault struck a different machine. So the design with the least code was kept. A call now leaves its partner for two reasons only: too many
calls under way, or an overdue ping. A key leaves a slow owner only as the balancer lowers its weight. **That was not tried on more than twenty machines,** where each caller has few calls at any one owner.

## Loss, since datagrams

Once most messages were datagrams, a machine that lost 2% of its packets showed 0.1 to 0.3% in TCP's counts, and was not found. Two well machines were avoided in the same run, one of them at 0.9% as the traffic ended.
The node now also counts gaps in its own datagrams, and its peers' reports of them. It takes from TCP's count the segments that the peer turned out to have.

A lossy machine meets about 2 to 13 gaps in 400 datagrams a second, and its partners up to 4. Eight are needed, so a report can miss it. In seven faults it was reported after 1 to 4 s, and avoided in five.
In the other two its shape may have had no room. No well machine reached the limit in those four runs, three of which had rollouts.

## Where it stands

These runs were at 0.6 of peak, with the machines 61 to 63% busy. The hosts were not equally calm, and the layouts differed, so the table shows neither a gain nor a loss from the changes above.

| p99 from 1 s after the fault, over the steady figure | before those changes | after |
| --- | --- | --- |
| the steady p99, ms | 174, 105 | 147, 72, 68 |
| frozen for 7 s | 1.9, 1.6 | 0.7, 1.3, 1.5 |
| three times slower | 1.2, 1.4 | 1.2, 1.8, 21 |
| loses 2% of its packets | 1.3, 2.5 | 0.8, 1.4, 9.9 |
| a shard's leader is frozen | 1.5, 2.9 | 0.7, 1.6, 2.1 |
| killed | 0.8, 1.2 | 1.4, 2.3, 5.5 |

The goal was met in only one run. In the last, the slow machine was one of a shape of two, and most machines' CPU jumped for one second of the loss. Its kill is not explained.
One more run, which alternated the designs, had 21 for the kill. The clients' own CPU doubled 6 s before that fault, so the hosts had probably slowed.
Weights move after one or two reports, not within 1 s. A shape of two machines cannot take the load of one that slows, and gave p99s of 1.3 and 3.2 s.
A machine that is three times slower cannot serve even its own gateway at this load, and its clients wait for seconds.

## Hot keys

Each owner that writes a key adds a round trip to all its updates: p99 is 6, 11, 15 and 25 ms with 1, 2, 4 and 8 owners ([simulated](store-links.md)). So a key gets another owner for each 1,500 calls a second, not 400.
Weighted hashing would then chase it from machine to machine, since its owners are the busiest. A hot key therefore ignores the weights, and the balancer takes the cold keys off its owners.
Both changes were reasoned from that table, and were not compared on a cluster.
