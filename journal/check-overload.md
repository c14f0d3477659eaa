# A check of overload control and the load balancer

A model that wrote none of this code made this check, on a shared host. The reviews are model-labelled.

## Against ad56123

    bench/rig/rig workloads/larkspur.json --machines 2 --room 4 --memory-scale 0.02 --packet-us 80 --triggers impatient:half impatient:2 impatient:3

The runs took turns on the same eight cores, in this order. Four machines (with `--room 2`) leave the clients one core, which starves them. Each cell is
the goodput, and bold means that the fleet did not recover.

| Code | Machines | Best rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- | --- |
| b7b70ab | 4 | 3,290 | 82% | **2%**, a lease lost | **4%** |
| ad56123 | 4 | 2,252 | 87% | **17%** | 102% |
| b7b70ab, less the guess at saturation | 2 | 1,730 | 79% | 101% | **4%** |
| ad56123 | 2 | 2,004 | 88% | **7%**, a lease lost | **3%** |
| b7b70ab, less both guesses (kept) | 2 | 1,832 | 88% | 114% | **5%** |
| ad56123 | 2 | 1,638 | 104% | 111% | **7%**, a lease lost |

Both collapse and lose leases in bursts. The best rate, and so the load, varies too widely to rank them there.
With half the CPU the new code is probably worse: 79 to 88%, against 87 to 104%, though its median latency is about half as long.
The likely cause is the short queue of a tight gateway (`tightQueue`). We did not test that.

The kept code with `--haproxy plain` refused nothing in stalls. In two bursts of 3× it gave 83 and 72% of the whole best rate, against a goal of 80%.
It recovered in 1 s, and lost no lease.

## Bugs

- [A harmless burst was refused](bugs/harmless-burst-is-refused.md), because of the two guesses above.
- [`placewell haproxy` undid the operator's edits](bugs/haproxy-undoes-the-operators-edit.md).
- [HAProxy's hold delayed only uploads](bugs/haproxy-holds-only-uploads.md).

## What held on real processes

- Bursts of 1,000 new connections, 500 slow requests, 300 streams and twelve uploads of 30 MiB, straight and behind HAProxy 2.6.12.
- At 200 requests/s with no retries, nothing failed while machines joined or drained, a rollout changed routes, or HAProxy reloaded with every manager down.
  Killing two machines failed four requests. None of 3,199 recorded requests ran twice.
- TLS and IPv6 gateways, an h2c client, host patterns, and quotes, `#`, `$`, `;` and non-ASCII letters in names.
- A keyed answer was replayed only to its caller's address, even when another client named that address in `X-Forwarded-For`.
- `KeyParamOf` with a missing parameter or an unkeyed module, and changed by a rollout that renumbered the modules. An unbound method is refused at the deploy.

A node of v0.6.0 blocks such a deploy by name. One that joins afterwards forwards requests, but its own process exits repeatedly, saying that the program's declarations have changed.
gRPC was not tried, since the manual says that the shipped file does not carry it. The client's budget was only read.

## The changed tests

| Test | Verdict |
| --- | --- |
| `TestAStandingBacklogOfPacketsRefusesAtOnceUntilItClears` | As strict. It still pins the count of throttled readings. |
| `TestClientsThatWillWaitAreNotHurried` | As strict about refusals. It reverses the promise about connections, as the manual now does. |
| `TestAPortRefusesARushAndThenListensAgain` | As strict, together with the gate's new test. |
| `TestHAProxyLearnsWhichGatewaysRunARoute`, `TestHAProxyFollowsTheGatewaysWeights` | The same assertions. They put the old lines in the new file, so neither runs the whole file of v0.6.0. |
| `TestAHotKeyInABinaryBodyIsLimited`, `TestAnEntryModulesOutageIsNoOverload` | Stricter. |
