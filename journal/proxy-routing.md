# One way to run the proxy, which sends a request to where it will run

This replaces the backends of [load-balancer](load-balancer.md), and answers a part of [proxy-collapse](proxy-collapse.md).

**The problem.** HAProxy had two modes, and each failed where the other held. The plain file chose by fewest connections, so it took idle streams for load and made a hop for most requests.
`placewell haproxy` gave each route a backend with round robin, so a cold machine kept its share and failed 22% of all quotes. It reloaded for every machine, and kept a gateway's old address.
Neither could find a key's owner, and the rig collapsed behind both.

## Finding a key's owner

| Option | Verdict |
| --- | --- |
| Use HAProxy's consistent hash in the runtime too | It ties ownership to one proxy's source code, and its weights move far more keys. Not built |
| Rendezvous hashing in Lua | Hundreds of draws for each request, in an interpreter. Not built |
| Learn owners from responses | With a million keys most requests are a key's first, and HAProxy 2.6 updates a map in linear time. Not built |
| **Keys fall into 16,384 buckets, and a bucket has the owners** | HAProxy has XXH64, so a request costs one hash and one lookup. Kept |

The command computes the buckets' owners with the routers' own function. One machine of 600 that leaves changes under a tenth of the table. HAProxy takes 55 µs for an entry, so a new worker is filled in
about a second for each keyed module. A bucket's hash uses the module's name, so keys stay put when a version renumbers its modules. With 600 owners each has 27 buckets, give or take 5, which the balancer's weights even out.

One thing broke in the runtime. An owner that gets only its own keys sees each as a large part of its calls, takes it for hot, and hot keys ignore weights. So it sent them on to another machine. The owner by weight now always keeps a call.

A hot key may send its owner half of what another gateway gets of the route. Spilling only when the owner is backed up was rejected by arithmetic: Larkspur's hottest key is 13 fair shares among 200 owners, and ten proxies would each keep it backed up.

## Choosing among a route's machines

HAProxy's own algorithms need a backend for each route, and count an open stream as load. So there is one backend, and the file's rules choose. A request draws a ticket that names two gateways. Two sticky counters
count a route's requests that were sent to a gateway and whose heads have come back, and HAProxy lowers both when a request ends in any way. Their difference is the requests that wait.

The first choice keeps a request unless over twice as many wait there. That ratio grows with the two weights', or a light machine would take a heavy one's work, and a slow start would be undone. The case of the cold machine went from 1,508 failed quotes of 6,842 to 0 of 7,020.

Gateways sit in 1,024 spare servers. HAProxy can also add servers at run time, but those ignore the operator's `default-server` line, which holds the TLS settings.

## What a request costs HAProxy

These are µs of its CPU, with wrk on loopback and 64 connections. Each is one run of 3 s on a busy host.

| Buffers, KiB | Copies kept for a resend | GET | POST through the second pass |
| --- | --- | --- | --- |
| 128 | All, as v0.8.0 had it | 54 to 68 | 112 |
| 128 | Those that find at most eight waiting | 43 | 172, with 15 page faults |
| 128 | None | 43 | 84 |
| 32 | All | 44 | 80 |
| 16 | All | 36 | 70 |

**Our first cure was wrong.** It kept a copy only where few requests waited. That bounds the memory, but the number of copies then rises and falls, and glibc hands each 128 KiB back to the kernel. One run of three at peak still collapsed.

Small buffers are cheapest, but an answer with a head of over 15 KiB would read as an error although it is done. So a proxy that passes over 1,000 requests a second now keeps no copy, until a gateway has refused a request of that route.
The cost is that those first refusals reach their clients. A gateway that begins to refuse has lost its lease or its zone, and its requests in flight fail then too. A POST with an idempotency key also skips the second pass, which halves its cost.

## On the rig

    bench/rig/rig workloads/larkspur-atomic.json --packet-us 80 --memory-scale 0.1 --steady 28 --rollout 0 [--haproxy]

These runs of e704f009 took turns on a quiet 32-core host, with twenty machines at peak. That commit still had the first cure, and [missed the keys](bugs/proxy-misses-first-query-parameter.md), so they show only what following the routes gains.

| | Direct | Behind the proxy |
| --- | --- | --- |
| The servers' CPU for a request, µs | 2,251, 2,272, 2,291 | collapsed, 2,052, 2,185 |
| The proxy's, with its wire | | 239, 246 |
| The machines' packets for a request | 10.8 in each | 9.0, 10.0 |
| A booking's hops | 0.50 to 0.52 | 0.01, 0.00 |
| Its remote calls | 3.0 to 3.1 | 3.1, 3.9 |
| Its p50 and p99, ms | 28 and 46, 29 and 44, 29 and 47 | 30 and 44, 46 and 87 |

The last run was still moving modules. The proxy adds a round trip of its own, which the direct clients do not have, and takes about as much CPU as it saves. So it pays where a fleet has a proxy anyway.

**A booking seldom enters at its key's owner.** In five of the six runs the planner put `inventory` on machines without `booking`. Pricing, compliance and inventory do not fit one machine together, so a booking makes three calls either way,
and searches on 20 and 60 simulated machines found no layout with two.

With a zone of twelve machines killed during a rollout at light load, 7 of 44,052 requests were not done, and the last was 0.16 s after the kill.

## The collapse is not ended

Three more runs had the final rules, at 4108ac30, with `--steady 22 --rollout 30`. **All three failed,** on a host whose hypervisor withheld three to five cores on average, against at most 0.3 in the runs above. No direct run was made beside them.

| | First | Second | Third |
| --- | --- | --- | --- |
| When it collapsed | In the rollout, for 7 s, after a few failures early in the warm-up | At the step to peak, for good | 3 s after the step, for good |
| Requests not done, of 533,000 | 13,346 | 287,226 | 128,597 |
| The machines' CPU before the deploy | 74% | 36% | 48% |
| The proxy and its wire, µs for a request | 219 | 276 | 287 |

The first was well through its steady window, with 2,129 µs and 9.4 packets for a request. Tracking made 0.01 remote calls and 0.10 hops over that whole run, so keys are followed. Direct, it makes about 0.1 and 0.85.

The copies were one trigger, and what sustains a collapse is still there. The commonest failure was HAProxy's own 503, so it had marked the gateways down, and clients' dials timed out. The proxy needs 1.8 of its three cores in health, and
each waiting request costs it a dial on both sides. We did not profile these runs. [A later entry](proxy-recovery.md) found that the proxy had run out of open files.

## What did not help

**A planner that knows of the proxy** ([the patch](patches/planner-knows-the-proxy.patch)) charges nothing for a hop, and puts the gateway's work on the handler's machine. Over four seeds on 12, 20 and 60 simulated machines, the modelled CPU of its layouts
was 3.66 to 3.82 against 3.65 to 3.80 without it. Entry modules are small, so the layouts hardly differ.

**Direct clients** were left as they are. The Go client is given one URL, and is often outside the network of the gateways. To choose an owner it would need their addresses, their health and the table, which is a proxy in every client.
Teaching only the trial's clients would have flattered the figures.

## Machines whose hypervisor withholds CPU

Among 600 real machines, a tenth lost 39% of their time to the hypervisor and stood still for 20 to 60 ms. The balancer counts stolen time as use, which left them a third of a share, and their keys made the p99.
Stolen time falls with the work, so the signal is the stolen part of the CPU that a machine wanted. It lowers the machine's target, and not its reading, which keeps the loop's gain. **This has run only in a model of twenty machines:**

| The part that is withheld | The fleet's CPU | Its share of the work before | Now |
| --- | --- | --- | --- |
| 0.68 | 0.5 | 0.37 to 0.40 | 0.12 |
| 0.33 | 0.5 | 0.69 to 0.72 | 0.28 to 0.31 |
| 0.33 | 0.15 | 1 | 0.55 |
| 0.33 | 0.8 | 0.69 to 0.72 | The same |
| 0.33, from every machine | 0.35 | 1 | 1 |

**On 24 real machines the proxy did not follow that.** It took only the part of its requests that a gateway passes on, and not the weight for calls. So a stalled machine kept its whole share until it was very busy, and then passed on most of what it still got.
The proxy now follows the root of any weight under three quarters. These are from the same model, with noise, and with the proxy a second late:

| The part that is withheld; the fleet's CPU | Its share of the work before; the part that it passed on | Now |
| --- | --- | --- |
| 0.33; 0.5 | 0.20 to 0.43; 0.58 | 0.23 to 0.31; none |
| 0.33; 0.35 | 0.35 to 0.51; 0.36 | 0.22 to 0.31; none |
| 0.33; 0.15 | 0.64; none | 0.23 to 0.31; none |
| 0.33; 0.8 | 0.67 to 0.75; none | 0.58 to 0.81; none |

Following every weight, and not only the low ones, raised the busiest machine of an even fleet from 0.81 to 0.84 of its CPU, or to 0.88 without the root.
