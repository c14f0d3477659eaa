# One route must not use up a gateway

**Problem.** A gateway's open requests, its waiters, its bytes and the calls on a link were each one pool. So 8,192 event streams, or 16,384 hung
handlers, had every route refused, and 4,000 slow downloads took 3.5 GiB. We looked for every pool that a slow client or handler can fill.

| pool | what bounds a route now |
| --- | --- |
| Open requests, waiters, bytes of bodies | One rule: a route may hold four times what is left free, of 1.25 times the old limit |
| Calls on a link | Overdue calls take no place. The limit is 131,072, over the most that a gateway admits. The agent bounds hung handlers |
| Buffers of streams, in the node and the program | Past 64 requests of a route, windows of 16 and 64 KiB, and chunks of 8 KiB |
| Responses that are held back | 128 large ones in a process, beside the wide ones. Past 64 MiB in the gateway, a route streams them all |
| The kernel's socket buffers | `TCP_NOTSENT_LOWAT` of 32 KiB, on a crowded route's large responses |
| Places in the overload limiter | A response over 32 KiB gives up its place before it is written |
| Connections | Past a limit, the longest idle are closed |

## Choices

- **The rule** is the dynamic threshold of shared-memory switches. Half of the old limit for each route would have broken the documented 8,192 streams, and
  equal parts would leave one of 200 routes only 40. With the extra quarter, a lone route has exactly what it had.
- **The route is matched before the body is read**, since unfinished uploads filled the gateway too. The match is used again if the request gets that version.
  `BenchmarkRequest` took 12.7 µs against 12.8, 13.0 against 13.4, and 8.8 against 8.6, with the same 24 allocations and 144 more bytes.
- **Narrow streams are chosen by the gateway**, in a flag of the call. A receiver cannot do it alone, since the first window is sent unasked. Both directions have a window of 16 KiB.
  Uploads had 64 KiB while programs of v0.4.0 were supported, and the figures below were measured with that. A stream stays narrow for life; we did not build windows that grow.
- **Refusing by bytes alone** bounded the memory, but served only 700 slow readers of a 224 KiB page. Streaming early serves all 4,000. The price is that a
  failure can then only break such a response off.
- Whole answers that waited for the link held 459 MiB in the program. So a large hold counts until its reply has been sent.
- One run answered only 176 of those readers, with memory to spare. We took the cause to be that blocked writes kept their places in the limiter, and it has not recurred since they give them up.

## Measured

`TestSlowClientsOfOneRouteLeaveRoomForTheOthers`, one machine told that it has one core, on three cores of a busy host. The figures are peak MiB of the node and of its programs, without the memory reserve.
The old ones are of one run in which all clients came at once, and include about 28 MiB of a standby. The new ones are the range over the runs of both kinds.

| clients of one route | old | other routes | new | other routes |
| --- | --- | --- | --- | --- |
| 4,000 unread downloads of 16 MiB | not all answered in 25 s | | 364 to 370, and 171 to 216 | served |
| 4,000 unread pages of 224 KiB | 499 and 416, and the pages in the kernel | served | 370 and 126 | served |
| 8,300 event streams | 437 and 164 | refused | 425 to 445, and 141 to 167 | served |
| 4,000 idle upgrades | 190 and 170 | served | 186 to 194, and 140 to 166 | served |
| 8,300 unfinished small bodies | 270 and 42 | refused | 269 to 279, and 14 to 42 | served |
| 300 unfinished keyed bodies of 1 MB | 422 and 42 | served | 374 to 429, and 14 to 42 | served |
| 2,000 uploads that the handler does not read | 630 and 587 | served | 161 to 170, and 195 to 222 | served |

A fast client of a crowded route pays for the narrow stream. Over loopback, in one run, a download ran at 147 MiB/s against 991, and an echoed upload at 123 against 566.
A program built with v0.4.0 carried both whole behind the new gateway. It keeps its wide buffers. Closing idle connections has a unit test, but was not tried on a cluster.

Fifty routes with 60 slow downloads each stayed under every route's bound, and took 2.3 GiB. Streams are now also narrow once the gateway has 256 requests or holds 32 MiB,
apart from two for each route. In one run, 3,000 such downloads were all served, in 265 MiB of the node and 208 of its programs.

## Not bounded by the 512 MiB

Each kind fits alone. Two at once on different routes may not, nor 8,192 downloads, and a gateway of eight cores admits eight times as many streams. An open request costs the
node about 50 KiB, most of it three goroutines and the buffers of `net/http`. An HTTP/2 connection may also hold 1 MiB of an unread upload. TLS and HTTP/2 were not measured.
A program with one catch-all route has one quota. Busy connections can still use up a low limit on descriptors.
