# Admission: one rule, with priorities and fair shares

This replaces the designs of [overload](overload.md) and the six entries that continue it. Its way of meeting connections has [since been replaced](storm-of-dials.md).

**The problem.** A cut-off zone [collapsed a fleet](zone-cut-collapse.md) at 0.6 of peak, because gateways refused a burst that they could serve. A crowd of quotes left 41% of bookings served, and one greedy customer 34%.

**The result.** The zone's loss no longer collapses the fleet. A storm of dials at three times the best rate still does, and is met worse than before, as is one at twice the best rate.
Admission has 1,526 lines where it had 2,048, with priorities and fair shares added. A request that meets no limit costs about 140 ns in it, against 110.

## The rule

A request starts if the queue that it would meet is short enough for its rank. Each route has a line of its own, and measures its own queue from its answers.
Priority is nothing but a different aim: 5, 15 or 30 ms. Lines that share a bottleneck see the same queue, so the lower one has stopped before the higher one is limited.
That needs no agreement between gateways. It also stands in for priority in the modules and the store, since a crowd is admitted only as far as the queue there stays short.

Two things remain beside the rule, so it is not the single mechanism that we wanted. A line is kept short when waiting costs too much, and the port ignores most dials as a last resort.
The sampling of acknowledgements, the learning of jitter, the trials, the batches, the count of idle connections and the port's waves are gone.

| Option | Why not, or the result |
| --- | --- |
| One window for the whole gateway, with a strict order of waiters | A route that saturates a module of its own would have all others shed. Not built. |
| A limit that is always on, from the requests that are overdue | It would refuse 500 long polls on a route that had been quick. So a limit needs a measured queue. Not built. |
| Refuse when the line cannot clear at the measured rate | In a storm the line that matters is in the queue of packets, and the gateway sees only 1.7 times the usual arrivals. In the model it also refused requests after a cold start. |
| Programs at a low priority, as in the study's prototype | It would starve them on a shared host. Not run. |
| Each route goes only by its own queue | Routes that stay on the machine kept its CPU while bookings waited 750 ms for the wire. At 2× that gave 25 and 65%, in runs that also ignored dials early. |
| On saturated cores, each also goes by the worst route's queue | 75% with all of that queue, and 98 and 100% with half of it (**kept**). |
| A greedy caller keeps its route's priority | Its bookings took the other customers' quotes, whose retries then swamped the proxy. It is now sheddable. |
| Any caller with over half of a route is greedy | A review pointed out that a stall would shed the larger of two customers. It must now also exceed the usual rate by half. |

### A queue, or a slow disk?

To one gateway they look the same, and every way of finding out by itself failed in the model with many gateways.

| A line that sheds | Result |
| --- | --- |
| Excuses a delay that has outlasted 2 s of shedding | Lines that shed early excused the queue of those that had not begun, and the median stayed over 2 s. |
| Doubles its floor while the delay holds, and halves it when that grows | Critical requests had a p99 of about 1 s in all nine cases. |
| Gives up its excuse on a beat of the wall clock, every 8 s, and 3 s later excuses what remains (**kept**) | All gateways drain together, so what remains is no queue. The excuse grows with the rate that the line has lost, since equal excuses starved the lines that had none. |

## Measured

The runs were on a 32-core host (AMD EPYC virtual machines) that ran nothing else.

    bench/rig/rig workloads/larkspur-atomic.json --machines 21 --load 0.6 --packet-us 80 --memory-scale 0.05 \
        --ramp 20:0.2,10:0.5 --steady 20 --rollout 110 --scenario zone-cut --seed 82

| Code and seed | Traffic that failed, s | Attempts refused | Booking p99 from 30 s on, times steady | Through the return |
| --- | --- | --- | --- | --- |
| 92ea9ebd, 82 | 0.09 | 0 | 1.76 | 2.41 |
| The same | 0.10 | 0 | 1.34 | 1.39 |
| The same | 0.09 | 0 | 1.41 | 1.21 |
| 92ea9ebd, 85 | 0.10 | 44 | **11.13** | 1.32 |
| 92ea9ebd, 86 | 0.10 | 74 | 1.32 | 1.26 |

None collapsed, and the trial passed each, where 2 of 6 and 5 of 7 had collapsed before. We did not run the old code again beside it. The goal of 1.5 times was met in three runs of five, and from 30 s on, since the trial does not report it from 10 s.
We did not trace the 11.13. Few requests were refused in it, and the earlier entry blames such runs on survivors that keep an uneven layout.

These runs came before the rule for a rush of dials, the lower threshold for a late handshake, and the changes to greedy callers and the port. The final code, 00ecac9e, had one such run: 0.14 s failed, 137 attempts were refused, and the p99 was 1.46 and 1.53 times steady. **It has not been run through the `overload` check on a quiet host.**
Of the new checks in `.ci/faults`, `busy-zone-kill`, `busy-zone-loss`, `short-of-room` and `overload-fixed` have never been run.

### Crowds

These were single runs of 10 to 12 s, on three machines at peak, on a shared host with a load average of 50 to 78. The clients went straight to the gateways, and the crowd brought the load to 2.9 times the peak.

    overload -workload workloads/larkspur-atomic.json -best 1790 impatient:2:search impatient:2:quote impatient:2:customer

| The crowd | Others' bookings done within 1 s | Their p99, times the usual |
| --- | --- | --- |
| Searches, which are sheddable | 100%. The fleet carried all of the crowd, so nothing was shed | 0.8 |
| Quotes, which have no priority | **95.4%** | **13** |
| One customer, while its bookings kept their route's floor and the others' lines had no bound | **27 and 35%** | **27 and 12** |
| One customer, as it is now | 100 and 99.92% | **5 and 9.5** |

In the trace of the last run, the long queues were in the crowd's first second. **At four times the peak with retries, the goal is missed.** Straight at the gateways that is about 4,000 attempts a second for each core, and about 20% of bookings were done.
Behind the proxy, two machines left 35% of bookings not done. The trial did not count that run, since its clients shared their cores with the proxy and fell behind. The proxy's own refusals take no account of the caller, and the other customers' clients retried those at once.

## A storm of dials

This is the `overload` check of `.ci/faults`. Each cell has the goodput and the time to recover, and the goals are 80% and 3 s. Three rigs ran side by side on ten cores each. Stalls drew no refusal in any.

| Code | Best rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- |
| 92ea9ebd | 3,236 | 83%, 0 s | 101%, 1 s | **6%, over 10 s** |
| | 3,398 | 83%, 1 s | **15%, over 10 s, a lease lost** | **3%, over 10 s, a lease lost** |
| | 3,333 | **79%**, 1 s | **18%, over 10 s, a lease lost** | **2%, over 10 s** |
| The old design, one run of three machines on a shared host | 2,640, fixed | 88%, 1 s | 107%, **4 s** | **16%**, 1 s |

The old design reacted to handshakes that were 5 ms late, and at once ignored nine dials in ten. That is what met a storm better, and what collapsed the zone. These were single runs of 5 to 10 s on the shared host, at 880 requests a second for each machine:

| Tried | 2× | 2.4× | 3× |
| --- | --- | --- | --- |
| Never ignore a dial | 94 to 115% | | 4 to 7%, and a lease lost in some |
| The same, refusing from 3 ms of lateness | | | 3%, a lease lost |
| Shut the port for as long as the handshakes are late | | | 5 to 11%, and a lease lost in three of five |
| Ignore 15 in 16 from 50 ms of lateness | | | 42%, over 6 s |
| Ignore them as soon as dials rush | 70 to 88% | 20 to 57% | 7%, 4 s |

The queue of packets goes on growing for about 300 ms after the gateway stops all work, until the clients' pools cover it. So it peaks at about twice its length when it was noticed, and past about 200 ms it did not drain.
With no work at all, a machine took in 2,000 to 3,000 attempts a second, and 3× is 2,640. That stands in the way: only a gateway that never lets the pools run dry can pass, and such a gateway refuses the burst of a lost zone.

Our wrong guesses were that the rule alone would hold the queue of packets, and that a port could go by the dials that it accepts. Those come a whole queue late, so it opened again in the midst of each flood.

## What is still weak

- **Shedding spreads slowly.** A line that sheds gives way to those on other gateways that do not yet, and those bear a queue of 850 ms. In the model, 600 small gateways still had a median of about 1 s, 17 s into an overload. The old design had under 0.3 s.
  The cure is probably for the manager to tell all gateways that a route is shedding.
- **Slow routes.** With half of the requests sleeping 2 s, a start at 60% of the CPU for 8 s had about 1,800 of 25,600 requests refused. The old design had none.
- **The store has no admission of its own.** One slow shard of many delays too few of a route's requests to limit it. It queues up to 65,536 writes, and retries then multiply. The first thing to try is a shard that refuses new claims, and never commits, once its queue passes 100 ms.
  Tasks and jobs also pass no gateway, and so have no priority.
- **A crowd of TLS handshakes** still counts as lateness, and has requests refused. The new design was not run over TLS.

## The tests that changed

Wherever the new design misses an old limit, the test keeps that limit as an expected failure with a known issue, beside the bound that now holds.

| Test | Now |
| --- | --- |
| `TestOverloadKeepsTheRateAndRecovers` | As strict for four clusters. The ceilings for `halfSlow`, which were no goal, **rose**: p95 from 400 ms to 1 s, the backlog from 5.5 to 6 s, and the slowest afterwards from 0.5 to 2 s. Its median's fell from 250 to 100 ms. |
| `TestHundredsOfGatewaysKeepTheQueueShort`, one case of `TestNothingIsRefusedAtAStart` | The old assertions are **expected failures**, with known issues. |
| `TestRetriesDoNotStarveInAClosedLoop` | **Weaker:** one request in 10,000 may give up, where none could. Retries go by age, and no longer by their count. |
| `TestABriefStallMakesFewWait` | `TestABriefStallAddsLittleToItsOwnLength`. Up to 3% now wait at the gateway. It bounds the slowest answer at 550 ms, which was 513 in the old design and is about 530. |
| `TestRetriesYieldToNewRequests`, `TestPatienceEndsOnABeat` | The first is an expected failure and the second is deleted, since **the behaviour is lost.** Waits no longer end together on a beat, which sent thousands of refusals at once. While unmarked retries are still refused, 29% of new requests are prompt, against 85%. |
| The gate's, flood's and backlog's tests | `overload/gate_test.go` has storms, rushes, stalls, jitter, echoes and patience. A storm needs more lateness than before, by design. |
| The port's five tests | `TestAFloodedPortAnswersFewUntilTheFloodEnds`. The waves for a pool that is stuck are **gone**, with their test. |
| `TestASlowNetworkAfterAFloodKeepsNobodyFromAnIdleMachine` | The port has 4 s to open, where it had 1. |
| The tests of acknowledgements, and of counting ignored dials | Deleted with their mechanisms. A client that saturates a machine without dialling is now met only by the rule. |
| `waiting_test.go` | Eight slow requests set a limit, where one did. A wait ends after 3 s. |
