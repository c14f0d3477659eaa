# A check of the idle class, the single processor and paused nodes

A model that wrote none of the code read [the idle class and the shorter handshake](idle-class.md), [the single processor](single-processor.md), the guards on memory and the segmented sends. The host was shared and busy.

## Found and fixed

- [A keyed request that had run was told `refused`](bugs/overlapped-request-ran-but-was-refused.md).
- [A paused gateway told a repeat `unknown`](bugs/paused-gateway-hides-stored-answer.md).
- [Parallel work ran on one core of a large machine](bugs/parallel-work-gets-one-core.md).
- [A server took a short link for a long one](bugs/short-link-delays-replies.md).
- [Another user's helper stayed in the idle class](bugs/helper-under-su-stays-idle.md). One form of that was fixed later.

## What ran

| check | result |
| --- | --- |
| C threads and ten kinds of helper, through a cut, a rollback to the standby and a rollback to new processes | After the fix, the node left nothing of a serving version idle |
| The same program on a node without privileges | The class was not used |
| 20 MB available, in an imitated `/proc/meminfo` | The new version was dropped with the cause, and the old one served on. A dip of 4 s did not fail a deploy |
| Blocking system calls of 8 ms, and C calls of 3 ms, beside 1,000 small requests a second | The small requests' p99 was 1.2 ms in both, against 1.3 and 1.1 on v0.6.0. One run each, before 4f0b90e8 |
| The outside checker's `udpchaos:1`, and the cases for a removed machine and for lost large datagrams | No promise was broken |
| `upgrade6:1`, from v0.6.0 under load | It failed as [before](check-path.md#what-ran), with 118 of 84,023 attempts told `mismatch`. No other rule was broken |
| Four of six nodes paused again and again for up to 15 s, with rollouts and faults of the store | Three runs found the first two bugs. Both of their seeds then passed |

A node with only `RLIMIT_NICE` was not run, since the host refused to raise that limit. Prefaulting and the verdict on earlyoom were only read.

## The node that stopped for good

[Its cause](check-path.md#not-explained) is still not known. No node exited in 814 pauses of today's code, 174 of them under the race detector, or in 1,648 pauses of 6291a82.

That run's totals say more than was noticed. Of its attempts, 16.4% could not connect, against 0.6% in the second run of its seed, and each node gets a sixth of them. So the node was gone for nearly the whole run.
It most likely stopped around its first pause, which lasted 2 s, and not after several.

A node that is up returns from `Run` only on a signal, or if its listener for members is closed. An error of the public port is logged and retried, and would not cost it its lease.
That leaves a panic outside a request, or a signal from outside. Reading the link, the lease, the supervisor, the store's client and the connections found no such panic.

A later search, shortly before v0.9.0, paused eight nodes 8,724 times under keyed load and deploys, for 0.1 to 2.7 s each, with a lease of 2 s. Half of the pauses stopped only the node, and half its processes too.
No node exited, and each served afterwards. That makes over 11,000 pauses since the one case, and [the only known way](bugs/late-refusal-closes-port.md) for a paused node to stop accepting has gone with its mechanism.
So it is no longer listed as a known issue, though its cause was never found.

## The changed tests

`TestOnlyAKillNeitherForMemoryNorByTheNodeIsFromOutside` keeps its three steps and adds one, and `TestTheKernelCountsItsKills` still fails if the count cannot be read. Both are as strict as before. That is a model-labelled verdict.
`TestRegularBurstsSeldomMeetASingleProcessor` now has two processors, not eight, since with eight it could no longer fail.
