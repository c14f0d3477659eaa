# overload-feeds-itself (open)

**Found by** a model testing overload, on four imitated machines of one core that pay 80 µs for each packet. These runs are of v0.6.0, one each,
on cores that other work shared at a load average of 50 to 230.

| Trigger | Result |
| --- | --- |
| Half the CPU for 10 s, with vegeta's timeout of 1 s | Service was back in the first second after it. |
| The same at half the load, watching the manager | No machine was repaired. |
| 5,400 requests/s for 10 s and then 1,890, from clients that retry at once for 10 s | No recovery in 89 s. Leases were lost and machines repaired. |
| 3,600 and then 1,260, which had kept the machines about 70% busy | No recovery in 49 s, and the same losses. |
| Large calls on three cores, and one kill | No verdict. The cores were too busy before the kill, and 24081e0 failed too. |

In the bursts the generator fell behind, so the trial says that they do not count. But the machines themselves spent over half their time on the clients' packets.

**Cause.** A client that waits 4 s can be held for only about 3 s, so each request that fails comes three more times, at four packets a time. Once those
attempts cost as much as serving it would, the failures feed themselves. A full queue of packets brings that point nearer: it drops some, so clients time out and
reconnect, and the node's renewals are lost among them. The node can give its own packets no priority on the way in.

**What failed.**

- [Turning connections away once a renewal is overdue](../patches/lease-before-clients.patch), even those of patient clients, and holding retries for 3 s
  while there is no lease: 15% of the later requests were done, as without it, and leases were still lost. A client that cannot connect comes back sooner than one that is held.
- Spreading the refusals over half a second, in case their bursts filled the queue: 25% against 22%, and no recovery.

In the limiter's model, with no lost packets, refusals end 11 s after the burst if an attempt costs a fifth of a request and the fleet is 70% busy.
They had not ended after 67 s at two fifths and 90%.

**What has been fixed.** [The gateway now bounds such clients' connections](../overload-connections.md), and slows them even when it has no lease. The burst in the third row
now ends in 23 s, and no lease is lost. What remains is the case in which the attempts and their connections need nearly all of the CPU, as stock clients' do at three times the best rate. The shipped HAProxy file cures that.
[A later entry](../overload-handshakes.md) counts the packets, and gives the rate from which it happens.
[Another](../overload-echoes.md) shows why refusals return after the burst, and [the gateway's part in that is fixed](refusals-outlast-a-flood.md).

In the test's model, nothing of the gateway's is left to blame. By the burst's end, the attempts have put the processor 3.5 s in debt, and it does no work for 25 s more.
Each request is held for as long as its client allows, and so comes up to four times. That costs 1.6 requests' work, where serving it costs 1.4. Only clients that retry less, or a proxy, can end it.

No gateway that keeps the manual's wait of at most 3.5 s can pass that test. The burst's first attempts take 0.74 of the processor, so at least six requests in seven go unserved, and each comes three times or more.
That leaves the processor about 8 s in debt 7 s after the burst. The later attempts take 0.77 of it, so it can do no work for over 30 s more, and the test allows 13.
Holding a request for its client's whole 10 s would pass. But a client with the manual's timeout of 4 s, which looks the same until it leaves, would then get an unknown outcome in place of a refusal.

[The latest entry](../overload-dials.md) has what real processes now do, and when a lease is still lost.

**Test.** `TestAFleetWithNoCPUToSpareRecoversFromRetries` is expected to fail. It shows the lasting refusals. No test shows the lost leases, which need real packets.
