# Overload: give clients no reason to connect

This continues [overload-feeding](overload-feeding.md). All runs were on a shared host, with a load average of 20 to 300.

**Problem.** At three times the best rate, stock HTTP/1.1 clients that give up after 1 s got 7% of the goodput that the CPU allows. The fleet did not recover, and leases lapsed.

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
| A surge in open requests, with responses 20 ms late, starts the hurry at once. A 60 ms stall leaves too few requests to be one | Waiting 120 ms in every case |
| While the cores then stay saturated, limits aim for 20 ms of queue and keep no floor. A limit that is too low idles the cores, which ends that | 100 to 160 ms of queue, at which every exchange costs two more packets |
| Connections are ignored only while requests are refused or their clients are known to wait, and refused only after 800 ms of that | Ignoring them while requests still held the old ones, and refusing them after any rush |
| Clients count as patient only if refusals outnumber answers seven to one, and only for that overload | A verdict that lasted 15 s. One from an earlier closed loop had a gateway hold a storm, and collapse alone |
| With patient clients, connections are taken only for about 2 s of waiters | No bound |
| The listener delays its connections' first acknowledgement | A packet for each connection |
