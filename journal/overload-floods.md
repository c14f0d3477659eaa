# Overload: ending a flood

This continues [overload-echoes](overload-echoes.md), and replaces its patch with [a fix](bugs/refusals-outlast-a-flood.md).
**Its rule for the port is superseded** by [overload-dials](overload-dials.md), which also found a flaw in the shorter runs here.
**The `overload` check of `.ci/faults` still fails.** Service often comes back sooner after a collapse. But a burst of 3× still causes one, 2× sometimes does, and a lease can still be lost.

All runs had ten cores to themselves, on a busy virtual machine. Its host took up to 15% of a loaded machine's core, except where we say more, and up to half of the clients' cores.

## Where the CPU goes

These are percentages of a core, for one machine and for the clients, who have two.

| State | The machine's packets | Its node | Its program | The clients, with their packets |
| --- | --- | --- | --- | --- |
| 560 requests/s for each machine, all served | 40 | 10 | 32 | 75 |
| A collapse at 2,260 | 60 to 89 | 5 to 19 | 1 to 7 | 146 to 189 |
| 2,400, with **every request refused** and every connection accepted | 78 to 92 | 7 to 12 | 0 | 141 to 178 |
| The same, with nine connections in ten ignored | 73 to 81 | 14 to 16 | 0 | 125 to 150 |

The last two rows are of patched gateways. The first of them started no work even before the burst, and collapsed all the same: 200 ms in, its clients ran out of connections, and never caught up.
The second kept up with about nine attempts in ten. The check wants a third of each core for work at that rate, and neither had a ninth to spare.
In one trace of a real gateway, packets were only 10 to 65 ms late while a third of the requests arrived, so there the clients were probably the first to fall behind.
That does not prove that no gateway can pass, but no limit on admissions can.

## Runs of the whole check

Each cell has the goodput and the time to recover. The goals are 80% and 3 s, and no refusal in stalls.

| Code | Best rate | Stalls | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- | --- |
| Before | 3,010 | None refused | **71%**, 1 s | **9%, over 10 s** | **2%, over 10 s** |
| The fix's first form | 2,801 | **91 refused**, from 6 s after them | **Just under 80%**, 1 s | 109%, 3 s | **16%, 4 s** |
| Its second, while the host took about 30% of each core | 3,593 | None refused | **4%, over 10 s, a lease lost** | **2%, over 10 s** | Stopped unfinished |
| Today's | 3,358 | None refused | About 80%, 1 s | **22%, over 10 s, a lease lost** | **12%**, 3 s |

In the third run, the fleet served only a quarter of its load before either trigger began. In the fourth, 2× began to fail in its third second. We did not trace that run,
so we cannot rule out that the fix took a pause of the clients for a fall in the load.

## Side by side

Old and new code ran at once, each with two machines on five cores, while the host took 20 to 29% of them. Each cell is the old and then the new. They are too noisy to rank the two by goodput.

| Rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- |
| 1,013 and 1,283 | 98%, 2 s; 21%, over 10 s | 68%, over 10 s; 8%, 9 s | 4% and a lease lost; 4% |
| 1,050 | 101%, 6 s; 103%, 1 s | 99%; 8%, both over 10 s | 13% and a lease lost; 52% |
| 1,050, once a hundred connections a second were always let in | 71%, 8 s; 95%, 3 s | 107%, over 10 s; 88%, 1 s | 20%; 5% |
| The same, with the cores swapped | 103%, over 10 s; 106%, 8 s | 142%, 6 s; 162%, 2 s | 6%; 8% |

None recovered from 3× within 10 s. The first two rows suggested that the port stayed nearly shut when something else made handshakes late, which led to that floor.

One machine behind HAProxy, at 160 µs a packet, had two bursts of 3× on quiet cores. The old code gave 4% with no recovery, and 131%. The new gave 112 and 150%, and recovered within 1 s, from a best rate a ninth lower.
Over TLS, the new code gave 100% at 2× and recovered in 1 s. Another run of it, and one of the old code, were stopped unfinished after 150 and 140 s.

## Other checks on the same host

| Check | Result |
| --- | --- |
| `zone-cut` | Passed. Of 88,622 requests, 142 were not done, and each had touched a struck machine. So the failure at full size did not repeat. |
| `zone-kill` | **Failed**, with 4,621 violations of availability, while the host took 20 to 25% of the cores. Bookings were refused from 72 s before the fault. |
| `zone-loss` | **Failed.** Four bookings were refused, over 35 s before the fault, which itself failed none. The host took 6%, and shared its disk. We did not find the cause. |
| `TestADeployWaitsOutAnOverload`, on the busy host | **Failed** twice with late service, and a third run beside a CPU load did not finish. The median order took 0.7 to 2 s before the overload began, so the calm load was already too much. |
| The same, when the host took nothing | That median was 36 ms, and no promise was broken in two runs. One passed, and one **failed** because its generator was 135 ms behind. |

The zone checks ran once each, with the fix's second form. The test's generator shares three cores with the cluster that it overloads, and that is not cured.

## Shorter runs

These used a copy of the rig that kept its cluster, with a fixed rate in place of the best one. That was often above the 2,600 to 3,600 that the cluster could serve, so their goodput ranks nothing. Each figure is one run.

| Tried | Rate | Result |
| --- | --- | --- |
| A fixed rate of admissions, with every connection accepted | 3,200 | 3×: 7%, and a lease lost |
| The same, with none admitted | 3,200 | 3×: a lease lost |
| A rate that falls with lateness, with a tenth accepted | 3,200 | 3×: 4% if the rate was 0. Otherwise 3% and a lease lost, in a run that began before the last had cleared |
| Up to half accepted, and 200 ms of requests held while connections are spare | 3,500 | Half: 59%. 2×: 10%. 3×: 7%, over 10 s |
| A share that falls with lateness, from a tenth or from 3% | 3,300 | 2×: 84% and 69% |
| Queues of 70 ms in place of 20 | 3,300 | Half: 50%, against 59% |
| No tight limit while demand is usual, and no hurry for echoes | 3,200 | Half: 38%. 3×: 7%, 7 s |
| Admissions in batches of 20 ms | 3,200 | Half: 46%, against 58% |
| A share that rises slowly, and a hurry that ends when most are admitted | 3,200 | 3×: 8%, 5 s |
| That, and limits are then lifted | 3,100 | 3×: 13%, 4 s |
| That, or when demand is what it was; and cores count as busy for 400 ms more (not kept) | 3,100 | 3×: 13% and 18%, both 5 s |

In the last row, 85 to 93% of the requests were served in the first second after the burst. What misses the 3 s is a clump of ignored handshakes, 3 to 4 s later.
Their packets alone overload a machine that is already over 80% busy.

Our wrong guesses were that accepting connections would pay for itself by enlarging the clients' pools, and that a short line of waiters would be harmless.
The fix adds a mechanism where fewer are wanted. We found none to delete: without ignoring connections, even a gateway that does no work collapses.
