# A lane in front of net/http

## The problem

Three throughput goals were missed, and a fifth of the CPU went to the nodes. We sorted every `perf` sample by the innermost package that it was in.
These are µs a request, for Larkspur without state at 15,000 requests/s, on 8 cores of a 32-core AMD EPYC virtual machine:

| | all | of that |
| --- | --- | --- |
| the workload's fixed work | 223 | |
| the rest of the processes | 132 | writes 19, allocation 16, the agent 13, rpc 13, the scheduler 11, the workload's payloads 9, TLS 8, reads 7 |
| nodes | 89 | writes 19, net/http 11, the scheduler 9, allocation 6, reads 5, sockets' wrappers 5, contexts 5, rpc 5 |

Nothing is slow in itself. A node serves about four requests each time that it runs, with cold caches, so its cost goes by how much code it touches.
For each request net/http starts a goroutine that reads the socket in vain, sets several deadlines, and makes a context, two maps and a writer.

[An earlier bare loop](speed.md#experiments) had saved a tenth of a node, and was dropped as too little for a parser of our own on the public port.

## Options

| option | result |
| --- | --- |
| An event loop that parses, relays and answers with no goroutine | Not built. By the profile it might take a node to 40. It would be a second copy of pinning, the ledger and overload |
| Hand the connection to the version's process | Not built, [as before](speed.md#experiments). A crash of the program would also break its clients' connections, and turn refusals into unknowns |
| A whole HTTP/1 server of our own, or fasthttp | Not built. Chunks, trailers, upgrades and `Expect` would exist twice, since HTTP/2 still needs net/http |
| **Kept:** a lane that takes only what is plain, and gives everything else to net/http | Below |

The lane never rejects a request. Whatever it does not fully understand goes to net/http, from its first byte, so there is one judge of bad HTTP.

Whether a *response* is plain is known only after its handler has begun. At the first flush, trailer or hijack the lane has net/http read the request again,
with a handler that only lends its writer. That took the place of all code for streams. The connection does not come back, since net/http may have read ahead.

A request gets a goroutine that watches its client only after 50 ms. That read is not interrupted afterwards, but becomes the connection's next.
The gateway [has since](gateway-cost.md) taken over that decision, and exchanges headers with the lane as lists.

With it, the gateway's timeout and a call's wait use `lifetime` links in place of standard contexts, calls are found without a map, and sockets use `sendto` and `recvfrom`.

## Result

On our own host the best rate went from 16,600 to 20,300, and we nearly believed it. The next runs of the same code gave 15,300, 21,100 and 17,500:
the host's speed moves by a fifth within minutes. Alternate runs on an idle machine of the same kind showed **no gain in the best rate**:

| | `fa1d1ef` | `92a53e6` |
| --- | --- | --- |
| best rate, requests/s | 13,756, 12,103, 13,441 | 13,119, 14,741, 12,771 |

So we ran both at once, on two halves of one such machine, swapping the halves each time. At 13,000 requests/s, in µs a request:

| | `fa1d1ef` | with the lane |
| --- | --- | --- |
| all servers, six pairs | 564, 530, 529, 531, 536, 549 | 522, 514, 519, 521, 522, 528 |
| nodes, managers and the store, in the last four | 122, 119, 124, 128 | 86, 89, 96, 102 |
| processes, in the last four | 423, 435, 438, 449 | 430, 440, 436, 441 |

The lane takes a quarter off the nodes. Every pair gained, but by only 2 to 7% of the whole. The changes to calls cannot be seen in the processes' total; rpc's own share fell by about 2 µs.
Each cluster also finds its own layout, with 1.5 to 2.2 remote calls a request, and that moves the total by as much as the lane does.

## What went wrong

Two fuzzers give the same bytes, or the same handler, to the lane and to net/http, and compare all that comes back and how often the handler ran. They found that net/http forgives
line ends after a POST, and that a handler can write `content-length` in lower case. Neither was in our list of what is plain.

A second, model-labelled review on a real cluster found two faults that the fuzzers could not, both in a node that stops. A response that ended after the shutdown began did not say
`Connection: close`, so the client's next request broke, on 100 connections of 100. And net/http dropped a request that the lane had just passed on, 2 of 26. Both have tests now.
