# Where a route's time goes

The problem: a 400 ms sleep two calls deep was named nowhere. The planner's meter reads a thread's CPU clock, so it sees no wait. Traces need an exporter, and are off by default.

| design | why not |
| --- | --- |
| Add wall time to the planner's samples of each method | A method's first sample is drawn from its first 32 runs in a process, so a rare route on 600 machines may never get one. Means by method cannot tell which of two overlapping calls the request waited for. |
| Poll each edge's count of running calls | It needs a timer in every process, sees little of a rare route, and counts overlapping calls twice. |
| **Kept:** time whole requests, and charge each instant to one place | A timed request is slower. |

Only the last was built. The handler's process picks the sample, about two requests of each route between two reports, so a rare route has all of its
timed. Each sample is weighed by the number of requests that it was drawn from. A timed call takes the path of a traced one, and a remote one brings its parts
back in the reply. What the caller waited beyond those is the network's. No clocks of two machines are compared.

Of calls that overlap, the one that ends last is charged. Sharing by duration would give a 400 ms call that runs beside ten of 100 ms only 114 ms.

The process reports the parts itself, and tells the gateway only their sum, in a trailer. Had they gone back with the answer, a request that timed out would have reported nothing.

## What it costs

A timed request with 30 empty local calls takes 21 µs more, and 114 more allocations (`BenchmarkRequest/rare`, before and after). At two or three a
second that is about 60 µs a second for each route in a process, whatever the load. An untimed call tests one more pointer; [request-ids](request-ids.md) has those figures.

A handler that makes a million local calls would be ten times slower if they were all timed. So timing stops after 200 calls, plus one for each 50 µs that the request has lasted, and the rest shows
as untimed. A test of allocations found the same thing from the other side: it ran in a route's second request, which is always timed.

On Larkspur with 6 machines at 200 requests/s, the parts of a booking added up to 11.5 ms, where the gateways' median was 10.2 ms. It named `carriers` for 99% of a charter, and `vault` for 70% of an invoice.

These are means. A module that is slow once in a thousand requests moves p99.9 and is seldom sampled.
