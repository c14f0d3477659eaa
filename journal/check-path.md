# A check of overlapped claims and shared packets

A model that wrote none of the code read [overlapped claims](overlapped-claims.md), the store client's retry loop and the bundles of datagrams, and ran the outside checkers. The host was shared, and the clusters had 3 cores.

## Found and fixed

- [A traced program's retry got `mismatch`](bugs/traced-retry-gets-mismatch.md).
- [A slow store made a key `unknown` though nothing ran](bugs/slow-binding-made-key-unknown.md).
- [A process could not post answers after a day](bugs/posted-answers-outdated-after-a-day.md).

## Not explained

In one run of `settle:1` on 6291a82, a node that had been paused four times, and never killed, stayed expired and refused connections. It had most likely exited.
The model deleted that run's logs by mistake before it had ended, so the run has no verdict and the cause is not known.
It did not happen on a second run of that seed, or in a run of 98 faults that was aimed at pausing nodes.
Reading then found [one way](bugs/late-refusal-closes-port.md) for a paused node to stop accepting, which is fixed. Nothing shows that it was this one. [A later search](check-idle-class.md#the-node-that-stopped-for-good) did not find the cause either.

## What ran

| check | result |
| --- | --- |
| On 6291a82: `udpchaos:1`, `shards:1`, `links:1`, `receipts:1`, `handovers:2`, `chaos:1` and the fleet checker's `opsfaults:1` | No promise was broken |
| After the fixes: `restore`, `udp:2`, `parting:1`, and `settle:1` again | No promise was broken |
| `upgrade6:2` | It failed, with 238 of 113,007 attempts told `mismatch`. The two that were read came from gateways of v0.6.0. The changelog says that a retry with no credential may be told that |
| The run aimed at pauses | Only `settling` failed, since that run had no sweeper |
| 23 outside cases about keys, replays, redirects and lost writes | All passed, one after it was pointed at `examples/settle` |
| 11,520 requests at one gateway under the race detector, four to a key, with posted writes lost, late or refused | No key ran twice, and each replay equalled its answer |
| 238,000 calls both ways between two ports at MTU 1,500, with up to 1% of packets dropped by the receiver | Each ran once. None of 2,251 bundles was fragmented |

## The changed test

The read on a retired link in `TestAClientUsesOnlyTheServersOfItsNewestMap` is as strict as before. That is a model-labelled verdict.
