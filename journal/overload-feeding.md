# Overload that feeds itself

This continues [overload](overload.md) and [overload-probing](overload-probing.md), and its rules replace theirs where they differ.
**Its rules for packets, patience and the port are superseded** by [overload-connections](overload-connections.md).

**Problem.** With HTTP/1.1 clients that give up after 1 s and try again, 10 s at half the CPU took a fleet down for good. The goals are 80% of the goodput
that the CPU allows during a trigger, recovery within 3 s, and no lease lost. **The goodput goal is missed in most runs. Recovery is met only while
the offered rate is well under the rate at which the machines can refuse.**

## What happens

    bench/rig/rig workloads/larkspur.json --machines 4 --share 2 --room 2 --memory-scale 0.02 --packet-us 80 --triggers impatient:half impatient:2

A request that is late makes its client open another connection, and one that times out closes it and comes again. Those packets make every request later.
The queue is then in the machine's packet path, in front of the gateway, and the limiter sees little of it. We first guessed that refusing promptly would be enough.
With a wait of 20 ms and no floor, goodput was still 8 to 11%. Go's client also lets a dial outlive its request, so each ignored connection costs up to eight packets.

## The rules

| rule | what it is for |
| --- | --- |
| Each route's limit aims for 100 ms of queue, and the excess waits about 3 s | As before |
| The limit always carries a floor rate. That is the usual rate, rises while requests wait, and halves when most meet a delay of over 720 ms | The one rule for recovery. It replaces the probes and both outage detectors |
| A request stops counting as in flight 0.85 to 1.7 s after its route's usual work | It replaces the scouts and the write-off |
| The gateway samples a response every 10 ms, and asks the kernel when it was acknowledged | It sees the queue of packets, and sends none to do so |
| If acknowledgements stay late on saturated cores, or clients leave in numbers, it refuses at once | A held request costs a connection |
| It holds a few of those refusals for 1.5 s. If their clients stay, it makes requests wait again | Only a wait slows clients that retry at once |
| While it is behind, the port ignores new connections. After a rush it refuses them for 1.5 s | This bounds the packets that leases and calls wait behind |
| The manager gives a silent machine 2 s, where it gave 250 ms | A busy machine is not repaired as if dead |

A request that meets no limit costs about 80 ns and no allocation, under a lock that the gateway takes anyway (`BenchmarkNoLimit`). The cores' load is read only
to veto a late acknowledgement, since some clients always delay theirs by up to 200 ms.

## Measured

Four imitated machines shared two cores, on a host with a load average of 20 to 250. The best rate of one configuration ranged from 976 to 1,689 requests/s, and the
load is a multiple of it. Each cell is one run: goodput, and the time to recover. Goodput counts against what the CPU allows after one refusal of 210 µs for each request
that is not served. Real refusals took about twice that, with their acknowledgements. The two cores could refuse about 3,200 requests/s.

| code, and best rate | half the CPU | 2× | 3× |
| --- | --- | --- | --- |
| 24081e0, 1,474 (`--room 3`) | 6%, never | 0%, never | 0%, never |
| Today's, 506, with 1.4 ms more work in each request | 36%, 1 s | 72%, 1 s | 55%, 1 s |
| Nearly today's, 976, with triggers of 6 s | 23%, over 5 s; and 72%, 1 s | 74%, 1 s | 13 to 20%, never |
| Today's, 1,689 | 12%, 2 s | 4%, never | not run |

"Never" is not within the run, 5 to 10 s after the trigger. The old code's 2× and 3× began before it had recovered from the first trigger. In the second row no machine
was repaired and no request was refused for want of a lease. Clients that also retry refusals got 27% there at 2×, and recovered in 4 s. In the runs that collapsed, machines
were still repaired. Stalls of 60 ms twice a second, at 60% load, drew no refusal in three runs.

The trial's own clients wait 4 s and retry at once for 10 s. At 2× they got 32% from 24081e0, with leases lost, and 81 to 89% from late forms of this design, with none lost in a run at 3×.
They had not recovered 7 to 10 s later, since their retries last that long. None of this has been run on real machines.

## What each piece earns

| switched off, or tried | result |
| --- | --- |
| Ignoring connections | Half the CPU: 24% and a collapse, against 62% with it |
| Refusing connections after a rush | One gateway stayed down after the trigger in two runs. With it, runs at that rate recovered or were recovering |
| Acting after 250 ms of backlog, not 120 | 53 and 31%, against 77 and 88% |
| Programs at a lower priority than the node | 24%, against 77% |
| Ignoring connections of patient clients too | 28%, against 89% |
| One baseline round trip for all clients | Connections that were opened in an overload raised it, and hid the next one |
| The floor's growth, in the model | A slow disk has requests refused |
| The lapse of old requests | Refusals outlast an outage |
| The ramp | A restarted gateway lets in 6 to 30 s of work, against 2 |
| Hot spots | A hot key's owner queues for 15 s, against under 2 |
| Batches, or their pacing | Five of the model's tests fail |
| Probes, outage detectors, the write-off, the ramp's states | Deleted. The model's bounds are still met, several narrowly, after the constants were tuned against them |

Quotas stay: they bound memory, which no signal of queueing sees. They were not switched off in these runs.

## What is still weak

- Once a machine's packets are seconds behind, nothing that the node does gets out. Only a fall in load ends that.
- A gateway whose own machine is not saturated learns of impatient clients only when the first of them leave, a second into the overload.
- A load balancer may take a refused connection for a dead gateway.

## Large calls on three cores

`faults-busy-links.json` had regressed since a65e469. We suspected that a link woke every blocked sender for each batch. Curing that changed little: 1 to 92 of 1,038 requests were
not done, against 3 to 70. The bad runs had more remote calls, about 45 for each request against 27. Results of calls under way had been traced to their caller as 8 to 12 MiB of growth,
and making room for that moved its callee away. A module's growth now counts from 32 MiB. Three runs of the first 22 s then left 7, 2 and 6 not done, where the run before left 137, 24081e0 left 103,
and a65e469 left 2. In one overloaded run the watchdog also took a backlog for spinning calls, ten times. That is not cured.
