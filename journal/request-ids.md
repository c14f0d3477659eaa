# Why a request failed

The problem: a client had nothing to quote, the gateway logged one cause a second, and a node's log was a ring of 1 MiB. Under load an
error left `placewell logs` within 2 s.

## Each machine keeps its own part

| design | why not |
| --- | --- |
| The cause travels back in the answer, and the gateway keeps it all | A request that times out has no answer, and those are the ones that need explaining. Answers are also stored, so their format is fixed. |
| Failures go to the leader, or to the store | A flood of failures would then load the very parts that may be causing it. |
| The ID names its gateway, so that one machine is asked | A caller's own ID names nothing, and the cause lies on other machines. |
| **Kept:** the gateway and each process write a part to their own node, and the command asks every node | A dead machine takes its parts with it. The others' still name it. |

Only the last was built. A process that serves a call cannot know whether the request will fail, so it records every call that returns an
error, including a plain "sold out". Those are a kind of their own, and push out nothing else. Asking 600 logbooks over TLS, of which 30 refuse and 30 never
answer, takes 3.4 s, and 3 s of that is the wait for the silent ones (`TestWhyAsksSixHundredMachines`, on one host).

## What counts as a kind

A ring for each route and outcome would lose a rare cause to a flood on the same route. A ring for each text would be flooded with rings,
as soon as the text names a customer. So `fairlog` keeps a tree: route, method, outcome and class of status, and then the first 24 words that
have no digit. It makes room on the heaviest path. A branch divides by at most 32 words, and the rest share one twig, within which later words divide again.

The limit is that a failure is rare only by its words. In a flood whose texts are all different from the first word on, a rare text that
comes later is one among many. And a gateway does not know the cause of `failed`, so a flood on the same route can push out the gateway's part
of a rare failure. The handler's part stays, and has the version, the modules and the cause.

The first end-to-end flood never pushed out its own first request. Its ID, `first-of-flood`, was in the error's text and had no digit, so it was a kind of its own.

## What it costs

`BenchmarkRequest` in the gateway and in the root, and `BenchmarkCall`. Each figure is the median of 80 to 250 paired runs of 50 ms, against the
commit before, on one core of a busy AMD EPYC host, with its 95% interval. The changes include [timing](time-by-module.md) and [tokens](settling-keys.md).
No benchmark of an untimed request gained an allocation.

| | as first built | and with fewer readings of the clock | and with the request's flags packed |
| --- | --- | --- | --- |
| gateway, plain (9 µs) | +0.8% (0.3 to 2.1) | +1.4% (0.2 to 2.0) | +0.6% (−0.3 to 1.5) |
| gateway, keyed (15 µs) | +0.5% (−0.3 to 1.5) | +0.1% (−0.8 to 0.7) | −0.3% (−1.0 to 0.5) |
| gateway and process, 30 local calls (12 to 16 µs) | +3.1% (2.7 to 3.8) | +0.3% (−0.2 to 1.0) | −0.9% (−1.2 to −0.1) |
| a local call (70 to 90 ns) | | −0.1% (−1.2 to 1.2) | +0.3% (−0.5 to 1.0) |
| a call over a pipe (5 to 7 µs) | | +2.0% (0.8 to 2.6) | +3.9% (3.2 to 4.8) |

The features cost about 0.4 µs a request. It was won back by reading the lease before a reply with `clock.Before`, which mostly needs no
system call. The gateway's own benchmark has a clock of its own, and so does not show that. A remote call carries the ID, and is 0.1 to 0.3 µs dearer; the last two columns have the same code for it.
Medians of unpaired runs were useless on that host: the same two builds differed by +6% and by −15%. Recording a refusal takes 0.3 µs.
