# Overload: give clients no reason to connect

This continues [overload-feeding](overload-feeding.md). All runs were on a shared host, with a load average of 20 to 300.
**Its signal and its rules for the port are superseded** by [overload-handshakes](overload-handshakes.md).

**Problem.** At three times the best rate, stock HTTP/1.1 clients that give up after 1 s got 7% of the goodput that the CPU allows. The fleet did not recover, and leases lapsed.

**The goal is met at 3× behind HAProxy. Straight at the gateways it is met only while a core serves up to about 620 requests/s, and today's code serves more.**

## The roofline

The rig's machines pay about 100 µs for a packet, and serve about 680 requests/s each. These are the packets that one unserved request costs with Go's client:

| What the gateway does | Packets |
| --- | --- |
| Refuses at once, on a connection that is open | 2 |
| The same, after more than 40 ms, so that both ends acknowledge separately | 4 |
| Holds it, so that the client opens a connection for its next request | 8 |
| Refuses the connection, which the client tries three times | 6 |
| Ignores the connection until the client has given up three times | up to 24 |

So at 3× only the first row leaves any CPU. At 10× even that needs 1.4 cores, and the rig charges for a packet before the kernel can drop it, as a hypervisor does.
**No gateway can survive 10× on such machines. Only a proxy can.**

## What a toy showed

A 30-line server behind the same wire gave a result in 5 s, with its packets counted by kind every 100 ms. These are the answers in the first four seconds at 3×, of about 450 that the CPU allows. One run each.

| The toy's rule | Answers a second |
| --- | --- |
| At most 32 in flight from the start, and the rest refused at once | 68, 404, 433, 419 |
| The same, and a connection's first request is acknowledged with its response | 337, 422, 429, 420 |
| The same with 12 in flight | 448, 482, 481, 503 |
| No limit until packets are 45 ms late, and then 12 | 84, 171, 463, 467 |
| The same, and new connections are ignored while packets are late | 302, 246, 340, 448 |
| No limit until packets are 120 ms late, as before, with or without ignoring | 367 or 69, and 0 by the third second |

The storm is decided in its first 150 ms. While any request waits for a connection, every new one dials, and those handshakes alone are more than the CPU.
Our first guess was that a fixed limit with instant refusals would bound what is possible. On the real product, limits of 16 and 50 without the other changes collapsed too, at 3 and 4%.

## The rules

| Rule | It replaces |
| --- | --- |
| A surge in open requests, with responses 45 ms late ([20 ms](bugs/harmless-burst-is-refused.md) in the runs below), starts the hurry at once. A 60 ms stall leaves too few requests to be one | Waiting 120 ms in every case |
| While the cores then stay saturated, limits aim for 20 ms of queue and keep no floor. A limit that is too low idles the cores, which ends that | 100 to 160 ms of queue, at which every exchange costs two more packets |
| Connections are ignored only while requests are refused or their clients are known to wait, and refused only after 800 ms of that | Ignoring them while requests still held the old ones, and refusing them after any rush |
| Clients count as patient only if refusals outnumber answers seven to one, and only for that overload | A verdict that lasted 15 s. One from an earlier closed loop had a gateway hold a storm, and collapse alone |
| With patient clients, connections are taken only for about 2 s of waiters | No bound |
| The listener delays its connections' first acknowledgement | A packet for each connection |
| A gateway without a lease or a version is under the same gate | Refusing at once, whatever that cost |
| Trials are the only way out of shedding against a delay, and one runs at least once a minute | Also a floor that crept up after a rest, and a bound on delay that faded |

The line already served the newest first with a bound on the wait, as CoDel with LIFO does. The idea that we took from DAGOR and Breakwater is to shed before the packet is sent. Stock clients
take no credits, so a saturated gateway only marks its refusals. The shipped HAProxy file and the Go client act on that mark.

## Measured

    bench/rig/rig workloads/larkspur.json --machines 4 --room 2 --memory-scale 0.02 --packet-us 80 --triggers impatient:3

Each cell has the goodput, as a share of what the CPU allows, and the time to recover. It can pass 100%, since an overload batches better than the callers who find the best rate.
Except where it says "as shipped", we ran a copy of the rig with saved traffic, a shorter warm-up and a higher priority on its cores. Stalls of 60 ms drew no refusal in any run.

| Code, machines on each core, and best rate for each core | Half the CPU | 2× | 3× | 2× from the trial's clients |
| --- | --- | --- | --- | --- |
| e5d1a87, one, as shipped, 685 | 92%, 0 s | 12%, never | 7%, never | |
| An early form, two, 465 | | | 142%, 1 s | |
| The same, one, 614 | 89%, 1 s | | 106%, 1 s | |
| Later forms, two, 520 to 616 | | | 136% and 122%, 1 s | 82%, 86% and 100%, over 10 s |
| Today's, two, 655 | just under 80%, 0 s | 130%, 1 s | **8%, never** | 93%, over 10 s |
| Today's, two, 649, three in a row | | | **7%, 7% and 60%, never**, with a lease lost | |
| Today's, one, as shipped, 836 | **76%**, 1 s | **3%, never** | **3%, never** | |

Both runs as shipped had eight cores, and so one for the clients, where the fault check gives them two. In the last row they were starved: answers took 4 s under a timeout of 1 s.
The failures follow the best rate, but the code changed between those rows too, and we did not rule out a regression. With vegeta and half the CPU, goodput was 0.46 of the whole capacity, and service was back in the first second.

The trial's clients wait 4 s, and retry at once for 10 s without saying so. With a wire that drops packets after 100 ms, v0.6.0 did not recover from their burst in 89 s, and lost leases.
Today's code recovers in 23 s, and no attempt fails inside the cluster. It serves about 2,400 requests/s meanwhile, of 2,700. The rest of that time goes on their backlog, which nothing tells from new requests.

## What failed

| Tried | Result |
| --- | --- |
| No test of patience, but room for waiters that grows slowly ([a sketch](patches/overload-growing-room.patch) on e5d1a87, which lacks its constants) | As good for impatient clients, but 33 and 43% for the trial's |
| Never ignoring patient clients' connections for a long line | Their burst took 49 s to end |
| Refusing their connections while the line is long | They dialled 13,000 times a second, and never recovered |
| Listening for a moment between two refusals, without ignoring first | 1,700 connections were reset, which a client must take as unknown |
| A floor that returns to the usual rate after 14 s, in place of trials | Four of the model's tests failed |
| A surge at 90 ms of requests, and not 150 | No help at 735 requests/s for each core: 3%, and no recovery |
| No growth of the floor at all | A slow disk had requests refused |

So the count of mechanisms is still six, though two of the three rules for recovery and the port's own detector are gone.

## Behind HAProxy

A fixed `maxconn` would refuse streams and slow routes with no overload, so the file bounds a rate instead. Goodput here is a share of the whole best rate.

| The file | 3× | 10× |
| --- | --- | --- |
| Refuses the excess at random, once gateways say that they are saturated | 47% | |
| Counts what it sends in 100 ms, and holds a surge's excess until they can say so | 48%. It took gateways that ignored a connection for dead, one after another | |
| The same, and gateways ignore no proxy's connections (**kept**), at 160 µs a packet | 90%, 1 s | 75%, 1 s, with two machines. It was about 94% from the fourth second |

The hold was deleted later, since it [never applied to a request that had arrived whole](bugs/haproxy-holds-only-uploads.md).
No lease was lost. Three more runs at 10× do not count, since the generator could not keep up with 5,600 to 12,000 requests/s. Free nginx can count no responses, so its file has no such rule.

## What is still weak

- At 3×, refusals and their acknowledgements take most of the CPU, and each ignored connection comes back a second later. The trigger is a multiple of the best rate, and a packet's cost is fixed, so each gain in speed brings that nearer to a collapse.
- A gateway whose own machine is not behind still holds requests until the first clients leave, a second into the overload.
- A machine whose packets are seconds behind recovers only when the load falls.
- None of this has been run on real machines.
