# How far a one-core machine can go

**Problem.** The goals ask for 1.5 times the peak under a p99 of 50 ms, and we had stopped well short without knowing how much was left to gain.

**Method.** `perf` on five of twenty real one-core machines at peak (`ff403fc`, on a day when the hosts were fast), beside the whole core's time from `/proc/stat`.
A machine was 44% busy at 417 requests/s, which is 1,050 µs a request.

| part | µs a request | can the runtime change it? |
| --- | --- | --- |
| the network's tunnel and interrupts, for 12.6 packets | 550 | only by sending fewer |
| the modules' own work | 155 | no |
| the kernel in our processes: switches, `epoll` and sockets | 210 | only with fewer messages |
| our Go code, with TLS, the codec and the collector | 135 | yes |

No function of ours had over 0.7% of its process. Making all our Go code free would gain 13%, and halving it 6%. So we did not tune it further.

**The least packets.** A request needs 2 for its client, 2.2 for its 1.1 store operations, and 4 for each of 1.4 remote calls and about 0.45 hops, which the memory limit and
random gateways force. That is 11.6 with no acknowledgement at all and no message sharing a packet. We measure 11.3 to 12.6, by how busy the fleet is.
To go lower, messages must wait for each other. A machine sends one every 0.5 ms, over about eight links, so halving their packets takes a wait of about 4 ms at each of a booking's 14 messages.
Sending everything through one relay would need only 1.5 ms, but adds a hop to each message, and the relay pays for the same packets. By arithmetic it gains about 10% of the CPU and lengthens a booking by half. It was not built.

**The least wait.** A booking needs 11.4 round trips in sequence where followers answer its writes, and about 13.4 in a fleet so large that [they do not](store-links.md).
At the 1.0 to 2.5 ms of these hosts, that is 11 to 33 ms.
[A witness](follower-receipts.md) gives 9.1 round trips, for more packets and a worse tail.

**The hosts.** They stall a machine that is over about 70% busy, and their speed varies by a factor of two from day to day, and by a third within an hour. One commit, `ff403fc`, at peak on twenty machines:

| mean CPU | steady booking p99, ms | through a rollout | v0.4.0 through a rollout, in turn with it |
| --- | --- | --- | --- |
| 44% | 20 | 30 | |
| 52% | 28 | 47 | 111 and 230 |
| 59%, with `perf` on seven machines | 30 | 67 | |
| 78 to 83%, the day before, at a commit with the same request path | 202 to 237 | 398 to 667 | overloaded |

So a p99 of 50 ms through a rollout needs a mean under about 55%, and which side of that the peak falls on is decided by the hosts. Carrying 1.5 times the peak there needs 880 µs a request.
The packets and the modules alone take 705 on the best day.

**What is left** is the difference between a rollout and the steady state ([free pages](free-page-reports.md), [connections](full-size.md)), and a load balancer that [knows the routes](placement-speeds.md#hops).
