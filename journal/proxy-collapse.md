# Why the rig collapses behind HAProxy at peak

**The problem.** This command collapsed in two runs of three, and the trial said that its clients had fallen behind.

    bench/rig/rig workloads/larkspur-atomic.json --packet-us 80 --standby 15s --haproxy plan

**The finding.** The shipped HAProxy file is at fault. With it, each request in flight costs the proxy 139 KiB, so a rise in load stalls the proxy in page faults. The rig made that worse, by running the proxy on the clients' cores.
The rig now gives it cores of its own, **which does not end the collapse.** The file is unchanged, since each of the two cures that worked gives up a promise.

## Method

A model ran `bench/rig/lab proxy` from [the patch](patches/collapse-lab.patch) for [the cut-off zone](zone-cut-collapse.md), on f7406275 with HAProxy 2.6.12, on a quiet 32-core host (AMD EPYC virtual machines).
It stops a run within 15 s of the step to peak, so the trial gave no verdict on those runs. Three more runs were of the whole command, with the rig's change and no instruments.

## What starts it

The rig steps from 4,170 to 8,340 requests a second. All six collapses began within 6 s of that, long before the deploy. These figures are from one of them:

| Second of the step | -1 | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| Requests done | 4,200 | 3,600 | 3,100 | 2,700 | 2,900 |
| In flight, as the clients see it | 242 | 2,300 | 7,700 | 13,000 | 19,000 |
| In flight in the gateways | 228 | 250 | 254 | 249 | 265 |
| Refused by gateways | 0 | 0 | 38 | 560 | 155 |
| The machines' CPU, % | 49 | 52 | 46 | 54 | 40 |
| HAProxy's page faults | 0 | 80,000 | 66,000 | 6,200 | 20,000 |
| Its CPU in the kernel, % of a core | 52 | 231 | 220 | 89 | 106 |
| Its wait for a core, % of a core | 97 | 253 | 255 | 296 | 312 |

The requests wait in the proxy, before any gateway refuses and while the machines are half idle. In the first 3 s, 75% of HAProxy's time was in the kernel, led by clearing pages and by interrupts to other cores.

Two lines of `deploy/haproxy.cfg` meet here. `tune.bufsize 131072` lets a response's head of 64 KiB through. `retry-on 503` has HAProxy keep a copy of each request, and its source copies the whole buffer, however short the request is.
`bench/rig/held`, in the patch, counts what a fresh proxy takes for each of 50 requests that a gateway holds:

| The file | Page faults | Memory, KiB |
| --- | --- | --- |
| As shipped | 65 | 139 |
| With `tune.http.maxhdr 101` | 65 | 133 |
| With the default buffers of 16 KiB | 8 | 20 |
| Without `retry-on 503` | 2 | 5 |

HAProxy reuses its buffers, so a steady load costs few faults. But more requests in flight need fresh memory, which slows the proxy, which puts more in flight. Any stall should be able to start that, though we tried only the step.

## What sustains it

Each waiting request makes its client dial, and the clients open 5,000 to 8,000 connections a second. The proxy opens up to 8,000 a second to the gateways. Those see late handshakes, and go into [a hurry](zone-cut-collapse.md#what-starts-it),
some with no request in flight. The proxy then refuses too, the clients retry at once, and attempts rise to as many as 26,000 a second.

After about 4 s, HAProxy answers thousands of requests a second with its own 503, "No server is available", while the machines are 17 to 37% busy. The file marks a gateway down for one connect that takes 500 ms,
so we take it that the proxy blames its own delay on every gateway. We did not log that. This answer has no `Placewell-Outcome`, so a client cannot tell that nothing ran.
The two whole runs that collapsed stayed so for the remaining 140 s, and the trial failed them with 372,000 and 383,000 violations. That is about their number of requests not done; we did not keep the list by kind.

## Every run

| Set-up | Collapsed | Each run |
| --- | --- | --- |
| As it was, on the clients' six cores | 4 of 4 | Three within the step's first second, and one in the next. In the two that counted them, there were 80,000 and 105,000 faults in the first. |
| The same with buffers of 16 KiB | 0 of 2 | No refusal, and a worst second's p99 of 96 and 93 ms. At most 2,300 faults a second. |
| The same without `retry-on 503` | 0 of 2 | One had no refusal, and 118 ms. The other had 8,474 refusals by gateways and 2,300 ms, and recovered in 4 s. The hypervisor took 1.1 to 1.8 cores then. |
| Two cores for HAProxy, and one for its wire | 0 of 2 | Both stalled, with 90,000 and 69,000 faults in a second, and had 2,400 and 445 ms. They recovered in 4 s and 1 s. |
| Three cores for both, as the rig now has; whole runs | 2 of 3 | One collapsed 5 s after the step, and one after 1 s. The third had 2,410 ms, recovered in 4 s, and passed, with a p99 of 51 ms through the rollout. |
| No proxy | 0 of 1 | No refusal, and 98 ms. |

The hypervisor also took 1.1 to 3.8 cores in the step's first second in three of the first row's runs, and under 0.1 in the other. It took up to 2.3 in the run without a proxy.
In health at peak, the proxy and its wire take 209 µs for a request, or 1.7 cores, in one run. The machines and the other servers take 2,035 µs.

## Wrong guesses

- *The proxy's wire, which is one thread, is full.* It used a half to two thirds of a core at peak, and delivered within 25 ms until the collapse was seconds old.
- *Cores of its own cure it.* Two short runs said so, and two of the next three collapsed. We kept the change because a real proxy has its own host, and because its CPU can now be reported. `--crowd` puts it back on the clients' cores.
  The three cores come from the store and the clients, which have four each on 32 cores, against five and six without a proxy. No check in `.ci` runs the rig behind the proxy.
- *The limit of 16,384 headers costs the memory.* It makes no difference.

## For the proxy

1. **Stop paying for both lines on every request.** Without `retry-on 503`, a stopping or busy gateway's refusal reaches the client. With small buffers, a large head or body is no longer passed or resent.
   We would keep the resending, and lower the limit on a response's head, which the gateway must then enforce so that no answer that is done reads as an error. Sizes between 16 and 128 KiB were not tried.
2. **Until then, do not rank designs behind the proxy by runs that take this step.** A slower ramp would probably hide the fault, so keep the step as a check, and require five passes of five.
3. **Do not mark a gateway down for one slow connect,** or at least never all of them. Give the proxy's own 503 the header `Placewell-Outcome: refused` where nothing was sent.
4. **Bound the proxy's requests in flight and its connections to each gateway.** The file allows 125,000 clients, which is 17 GiB at this cost if each has a request that may be resent. HTTP/2 to the gateways would end their dials, but not the copies.
5. **A gateway must not read its proxy's delay as its own.** That is the first rule for [admission](zone-cut-collapse.md#for-the-next-design-of-admission) again.
