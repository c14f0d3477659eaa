# Small messages as datagrams

## The problem

On a one-core virtual machine the network takes over a third of the CPU, by the packet. TCP adds bare acknowledgements, and [our tricks against them](packets.md)
worked only on busy links. A large fleet has mostly quiet ones. For the same reason a [follower's receipt](follower-receipts.md), which takes half a round trip off
each write, was too dear below 80 writes a second, so a large fleet never used it.

[The floor](../bench/floor/README.md) showed the size of this. At 0.75 of peak on twenty real machines, in turns of 5 s:

| design | booking p50, ms | packets a request | machines' CPU, µs |
| --- | --- | --- | --- |
| TLS streams, a separate gateway, the leader answers | 44.3 | 14.9 | 2,184 |
| datagrams, a separate gateway, the follower answers, messages may wait 2 ms | 34.2 | 10.8 | 1,905 |
| the same with no separate gateway | 28.9 | 10.2 | 1,762 |

**A wrong guess.** The entry on packets had put datagrams aside, since they won only 15% in an echo test, "mostly from acknowledgements, which are now gone". They were gone only on busy links,
and the echo test had no third party, so it could not show what a triangle of links costs.

## Options

| option | why it lost |
| --- | --- |
| QUIC or DTLS from a library | QUIC acknowledges in user space, at about TCP's rate. DTLS gives only the encryption, for a second handshake on every link. |
| One datagram for each call, resent on a timer, with a table of calls that were seen | The caller cannot tell a slow handler from a loss, so it resends in vain or waits long. The server must keep each reply until it hears that it arrived. A cancellation, a stream's bytes and the goodbye would each need a rule for passing a call or a reply. If the goodbye passed a reply, a call that ran would be reported as refused. |
| **A lane beside the TLS stream (kept)** | Below |

Only the last was built. The first two were rejected on paper.

The lane is an ordered stream of bytes, so nothing above it changed: `rpc` still sees each frame once and in order, and its proof of refusals stands. The package's comment gives the three rules.
What makes it small is that **the TLS stream does all the hard work**. A datagram is never resent; its bytes go again on the stream. So there is no retransmission timer and no congestion
controller of our own. The ping that already watched for a silent server also finds a lost last datagram.

The leader's reply to a relayed write used to follow within 20 ms, which cost a quiet link a packet for each write. It is now left in the connection's queue until 1,200 bytes have gathered, or
anything else is sent. A client whose receipt does not come pings after 20 ms, and the answer brings the reply along.

Keys come from the TLS session's exporter, one for each direction, and change every 2^22 packets. A replay is harmless, since its bytes' offsets have been passed.

## What it removed

The byte held in each socket, the padding of batches, the switch from BBR to Reno, the node's store proxy, the three extra connections for receipts, their threshold, and the leader's timers for held replies.
Each process now connects to every store server by itself, so a rollout makes more handshakes than with the proxy.

## Failures on the way

- A ping after 40 ms was too late for the simulation's bound of 50 ms on a write whose follower is cut off. It is 20 ms.
- Silence was counted in ticks. With ticks of 10 ms a busy process missed so many that it gave up on a dead server late. A late tick now counts for its time, up to a quarter of the time to suspicion.
- **Pings fed on slowness.** A write that took 20 ms cost a ping over TCP, so a leader that became slow stayed slow. On 160 machines the fleet collapsed at 0.75 of peak with 15.2 packets a request.
  The wait now follows a connection's recent calls ([write-latency](write-latency.md)).
- A lost call whose deadline passed before the ping stayed in the lane until the link's next use. A deadline now sends the repair.
- A machine's loss was read from TCP's counters, which now see few of its packets ([sick-machines](sick-machines.md)).

The lane has since been given a congestion window, probes of full size, and Reno again: see [real networks](real-networks.md).

## What each part gained

Twenty real one-core machines at 0.75 of peak, in the steady state, within 25 minutes. The first two rows took turns.

| | booking p50, ms | p99 | packets a request | machines' CPU by `perf`, µs |
| --- | --- | --- | --- | --- |
| 24081e0 | 56, 52, 59 | 155, 209, 197 | 11.7, 11.9, 11.9 | 1,673, 1,760, 1,768 |
| with datagrams | 45, 36 | 137, 85 | 11.4, 11.2 | 1,744, 1,666 |
| and receipts on every link, with no proxy | 38, 42, 39 | 95, 122, 125 | 11.1, 11.0, 11.3 | 1,620, 1,723, 1,721 |

So datagrams took about a quarter off the median, and 0.5 packets. Their saving of CPU is within the noise, since the tricks had already removed most acknowledgements on so small a fleet.
We did not find out why the median fell by so much more than the packets did. Receipts on every link cannot be told apart here, where the busier links already had them.

With 0.5% loss, 5% reordering and 3% duplicates on every host, at 0.4 of peak, the new code went through a rollout with no failed request and no broken promise. Its steady p50 and p99 were 54 and 277 ms, against 83 and 274
for 24081e0. It sent more packets then, 16.4 against 15.2, since links fall back on plain TCP. That is one run each. An MTU of 1,500 was tested for correctness in the audit, but not timed.

Three smaller changes were not measured by themselves on real machines: a sender yields only while that gathers messages, a link's timer stops when its calls are answered, and delayed messages
are flushed by a standing goroutine. The last is worth about 10 µs a request by the profile.

A message of several datagrams has since been given [a single system call](request-account.md#what-was-tried).
