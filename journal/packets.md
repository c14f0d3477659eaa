# Fewer packets for a request

**Problem.** On a one-core virtual machine a packet costs about 90 µs, in or out, and a request took 14.5 of them. That was 60 to 75% of its CPU.
The goal was 9.5.

**Where they went.** `ss -ti` on every machine, twice, 20 s apart, summed by kind of link. Commit a65e469 on 20 real machines at 70% of peak:

| link | with data | bare acknowledgements |
| --- | --- | --- |
| client to gateway | 2.1 | 0.6 |
| gateway to another machine's process | 2.0 | 0.8 |
| process to process | 5.8 | 0.9 |
| to the store | 2.1 | 0.5 |

A packet between two machines counts at both. So a quarter belongs to clients and the store, and the rest to links that each carried about 20 calls a second.

## Bare acknowledgements

The first guess was the delayed-acknowledgement timer, on links that are quiet for 40 ms. That is true at 600 machines, but on 20 most came from busy links.
Reading `tcp_cleanup_rbuf` and `__tcp_ack_snd_check` gave two more causes. Linux acknowledges at once when a read empties the socket after two small segments.
And it does so when it owes more than one "full" segment, whose size it guesses from what it has seen.

[A probe](patches/acknowledgement-probe.patch) made echo calls with a random service time, 250 a second, and counted packets a call. Two is the least.

| way of reading | small messages | 0.6 to 2.1 KB | one way |
| --- | --- | --- | --- |
| plain | 2.60 | 2.58 | 1.86 |
| `TCP_QUICKACK` off before each read | 2.58 | | |
| peek, and take the bytes only at the next write; also with a clamped window or a fixed buffer | 2.5 | | |
| peek, and leave the last byte in the socket | 2.19 | 2.58 | |
| the same, after one large message each way (**kept**) | 2.02 | 2.27 | 1.16 |

Taking the bytes late fails since the kernel runs the same check after a peek. Leaving one byte works since the socket is then never empty. The large message
raises the kernel's guess of a full segment, and a batch is padded so that two in a row never have the same size, which would lower it again.

Two faults came with it. The first version hung a bulk transfer: a held byte keeps its whole buffer charged, so the window closed. The socket is now emptied every
32 KiB. And BBR, which these hosts use, cuts its window to four segments for 200 ms of every 10 s, so a sender waited for the peer's timer, and a write's p99 was
8 to 16 ms. Such links now use Reno, and it is 7.3.

## Sharing packets

A message can share a packet only on a busy link, so this rests on [pairing](steering.md). The planner gives each route a delay from one budget for the whole request,
spent only as the fleet fills. A route with many messages in sequence gets none, and its messages carry the others along. No route is known by name.

One run, cut into slices with [one part off in each](patches/steering-switches.patch), so that the same machines and layout serve all:

| | packets, 20 real machines at 80% | CPU a request, µs | packets, the rig at peak on a busy host |
| --- | --- | --- | --- |
| everything on | 11.7 | 1,840 | 11.1 |
| no delay | 12.3 | 1,848 | 11.85 |
| no sparing of acknowledgements | 13.0 | 1,876 | 12.8 |
| no pairing | 13.2 | 1,916 | 12.4 |
| twice the delay | 11.25 | 1,825 | 10.55 |

**Where the rig misled.** It charges each packet alike, so there a fifth fewer packets is an eighth less CPU. On real machines a bare acknowledgement is much cheaper than a
packet with data, and bytes and wake-ups count too. Their tunnel took about 36% of a core with either design. Each part earns only 2 to 4% there.

## Not built

- *One connection for both directions* would let a call carry the acknowledgement of another's reply. The trace leaves it about 3%.
- *One link for each pair of machines,* shared by gateway and process, adds a local hop to each message, which costs about what it saves.
- *Datagrams.* The echo test gave UDP about 15% over TCP, mostly from acknowledgements, which are now gone. QUIC and DTLS libraries acknowledge in user space.
- *Claiming the key while the request hops* saves about 4% of a booking's wait, and would need a second way for a process to refuse.
