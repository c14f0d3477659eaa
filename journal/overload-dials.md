# Overload: counting the dials

This continues [overload-floods](overload-floods.md), and replaces its rule for the port. **The `overload` check of `.ci/faults` still fails.**
Two ways in which a gateway kept a storm going are fixed: [its port opened by itself](bugs/flooded-port-opens-by-itself.md), and [a client's pool could stay stuck](bugs/pool-never-gets-past-its-waiters.md).

The runs had ten cores to themselves, on a virtual machine. "Steal" is the share of a core that its host took, which reached 40% for the clients.

## Runs of the whole check

These are in order. Each cell has the goodput and the time to recover, and the goals are 80% and 3 s.

| Code | Steal of a machine, and of the clients | Best rate | Stalls | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- | --- | --- |
| 9000092a | Not recorded | 2,776 | None refused | **77%**, 1 s | 96%, 3 s | **10%, 5 s** |
| 2ea813d7 | Not recorded | 3,305 | None refused | **65%, 4 s** | **26%, over 10 s, a lease lost** | **2%, over 10 s** |
| The port's rate, without waves | 24 and 36% | 1,089 | None refused | 92%, 0 s | 191%, 0 s | 271%, 0 s |
| 2ea813d7 | 16 and 35% | 2,013 | None refused | 113%, 3 s | 142%, 2 s | **9%, 8 s** |
| 9a134dbe | 1 and 9% | 3,271 | **387 refused**, nearly all before them | **31%, 6 s** | 101%, **over 10 s** | **22%**, 1 s |
| 9a134dbe | 2 and 9% | 3,285 | **297 refused** | **72%**, 1 s | 83%, **over 10 s** | **21%**, 1 s |

The third run passed, but shows nothing, since the host had cut its best rate to a third.
In the last two, 2× missed its recovery by 58 and 96 refusals in the last second. That is when the burst's first dials are repeated for the last time, so they probably met a gateway that had never been far enough behind to expect them.
**We did not trace the refusals in the runs of stalls.** The fixes leave the start of a first hurry as it was, but the three runs without them had none.
2ea813d7 collapsed at 2× as the later code had, so the changes between them did not bring that collapse. It came only at best rates of about 3,300.
They did add one way into a collapse, by taking the load to have fallen when the CPU had been halved. That is narrowed, but not removed.
**We cannot rule out that half the CPU now collapses more often.** It did so in two of seven shorter runs too, as if the best rate were 3,300 where it was 2,900, and we made no such runs of the old code.

We then ran those two triggers six times each, at bf309192 with and without 9a134dbe. Three runs at a time had ten cores each.

| | Best rate | Refused in stalls | Goodput with half the CPU, % | Its recovery, s |
| --- | --- | --- | --- | --- |
| With | 2,894, 2,907, 3,068, 3,334, 3,600, 3,670 | 0, 33, 512, 0, 1,036, 299 | 83, 75, 78, 68, 56, 60 | 1, 1, 1, 1, 1, 3 |
| Without | 2,955, 2,981, 3,048, 3,060, 3,101, 3,625 | 0, 0, 0, 0, 19, 191 | 81, 83, 61, 71, 90, 70 | 1, 3, over 10, 1, 2, 1 |

Both refuse requests in stalls, above all at the higher rates. The change may refuse more, which these few runs cannot settle. It stays, since the stuck pool was worse.

## Where the CPU goes at 3×

These are one machine's packets in a second, at a best rate of 2,583, before the fixes. A packet costs it 93 µs.

| Second | Dials in | Requests in | Bare acknowledgements in | Responses out | The cluster's own | Its packets' share of the core | The clients, of 200% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0 | 450 | 40 | 440 | 3,300 | 41% | 64% |
| Third | 4,044 | 1,620 | 1,541 | 1,528 | 167 | 80% | 159% |
| Fifth | 4,432 | 373 | 961 | 380 | 336 | 66% | 191% |
| Ninth | 2,680 | 2,552 | 833 | 2,718 | 304 | 83% | 139% |

The node takes 7 to 15% throughout, and the program at most 10%. **From the fourth second to the seventh, the clients are out of CPU.** In one run they held 2,000 open connections to a half-idle machine, and sent it five requests in 0.4 s.
A gateway that refused everything kept up when its clients began with 300 connections, and collapsed when they began with 150.

A new process of clients also stalled for 100 to 300 ms at a time, and much less once we had grown its table of descriptors beforehand. The shorter runs of the last entry began a new process each time, so they overstate the collapse.

## The lease

A machine takes its incoming packets first, and sends with the CPU that is left. The renewal waits behind every answer to a dial, and the kernel repeats each of those. With the port's rate, no check on four machines had a request refused for want of a lease.

**One machine still lost it, in both of two runs,** when a client aimed all of its 20,000 descriptors at it. Dials alone then came to 10,000 a second, which is all that it can take in, and about 300 packets a second got out.
The port was ignoring 99% of them. It now ignores more when that far behind, but we did not repeat the run. Only a proxy, or a network of their own for the members, keeps such packets away from the lease.

## What failed

**Making requests wait once refusals have failed to end the dialling** gave 75 and 95% at 3× in its first form, which also held each gateway to 150 connections.
Later forms, of which [this patch](patches/overload-swamped.patch) is the core, gave 20, 53, 29, 59, 72, 65, 75 and 48%, and an earlier run gave 32%.
But it works only after the clients have run out of descriptors, when their excess requests fail at home. It also adds a mode with a timer, and could only prolong a stuck pool. So it is not kept.
With the waves, it may be worth another try.

Accepting every connection collapsed and lost leases, even with no work admitted. Longer queues in a hurry gave 46 to 66% with half the CPU, against 40 and 60%.

## Other checks

| Check | Result |
| --- | --- |
| `zone-kill` and `zone-loss`, on 9000092a | Both passed, with 16 and 8% of steal. In the run of `zone-loss` that had failed, the cores were full and the median was 0.7 s at a sixth of the load, so its refusals were not under capacity. |
| The trial's clients at 2×, on two machines | 83%, and no recovery in 10 s, as [before](overload-connections.md). About 480 attempts a second were lost to the end. |
| TLS at 2× and 3×, on one machine | **No verdict.** It was stopped unfinished after 200 s, as runs of older code have been. |
| `TestADeployWaitsOutAnOverload`, three at once | **All failed,** with generators 297 to 835 ms behind. One also had 57 violations. |
| The same, one with the fixes and two without | **All failed,** with generators 339 ms, and 176 and 402 ms, behind. None had a violation. The generator still shares the cores that it overloads. |

[The paused node that stopped](check-idle-class.md#the-node-that-stopped-for-good) is still not explained. We read how the node and that checker send signals, and found no way for either to have ended it.
