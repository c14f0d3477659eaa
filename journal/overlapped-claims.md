# A key's two writes beside the request's two hops

**The problem.** A keyed request waited for four things in a row outside its handler: the claim, the hop to its process, the hop back, and the storing of its answer.
A write takes three one-way trips, so that was eight. [The floor](roofline.md) showed that waits in series set a booking's median.

## Options

| option | one-way trips | more packets | |
| --- | --- | --- | --- |
| Send the request at once, and a "go" when the gateway has its receipt | 8 | 1 | Not built. The "go" takes the same hop |
| The process claims the key and stores the answer | 8 | 0 | Not built. It only changes the order, and a replay would need a process |
| The same, with the answer's receipt sent to the gateway | 7 | 0 | Not built |
| **Each write's receipt goes to the other end (kept)** | 6 | 0 | Below |

[An earlier entry](gateway-cost.md#not-kept) put this aside, since a receipt for the process seemed to cost another packet. That was wrong: the gateway does not need the claim's receipt, because the reply tells it the revision.

## The rules

1. The gateway *posts* the claim: it sends the write once, awaits no reply, and names the process as the address of the receipt. It sends the request at the same time.
2. The process runs nothing until it has that receipt. After 100 ms it refuses the request.
3. The process posts the answer with the gateway as the address, and replies at the same time. The gateway tells the client nothing until it has that receipt.
4. A shard that will never apply a posted write tells the gateway, which gives up the call. So a replay does not depend on any process.
5. After any miss, the gateway makes the ordinary write of the same attempt. That is the very write that was posted, so it recognises one that has landed.

Nothing repairs a posted write, and the ledger has no new state. The gateway stores redirects, streams, failures and answers over 16 KiB itself, as before.
It does not try with a build or a leader of v0.6.0, on PostgreSQL, or for a request that says that it is a retry. `Atomic` routes [came later](booking-cost.md).

**The prices.** A replay that does not announce itself costs one more write and a hop. A lost datagram costs 100 ms, where a ping took 20. So a gateway keeps a credit, and in the long run
tries at most one request in 8 in vain, and lets at most one in 256 wait. A request that starts to wait in a process which then dies is `unknown`, though it ran nothing.

## What it gained

Both ways took turns of 0.5 s in one cluster on the rig ([patch](patches/path-turns.patch)). The hosts were shared. Times are a booking's median in its gateway, in ms.

| Larkspur | in series | overlapped |
| --- | --- | --- |
| 20 machines at peak, 1.6 ms round trips, six runs | 36.0, 35.25, 39.75, 38.25, 35.75, 34.75 | 34.25, 32.75, 37.0, 36.5, 33.25, 32.5 |
| their p99 | 56, 49, 65, 58, 60, 46 | 50, 47, 61, 58, 49, 44 |
| CPU of nodes and processes, µs a request | 163 and 559 | 153 and 566 |
| datagrams that the machines sent for a request | 4.30 | 4.30 |
| 8 machines at 0.15 of peak, 2 and 10 ms round trips, one run each | 33.25, 114.75 | 32.5, 106.0 |
| so the slope, in round trips | 10.2 | 9.2 |

A request that stays on its gateway's machine has no hop to hide. This was not run on real machines.

**A mistake on the way.** The leader first sent its own receipts from the hook that a key's turns use. That hook runs when a write is decided, before it is durable.
`TestAPostedWriteTellsOneClientIfItWinsAndAnotherIfItLoses` reads the key after each receipt, and caught it before it was committed to the main branch.
