# The load generator

## The client

`http.Transport` resends a request with an `Idempotency-Key` when a reused connection breaks. That attempt would be missing from the
history, so the generator has its own pool of HTTP/1.1 connections, with `http.ReadResponse` as the parser.

| one exchange on one core, the server's cost included | time (3 runs) | allocations |
| --- | --- | --- |
| `net/http` client | 33.7 to 35.0 µs | 74 |
| own pool | 24.3 to 28.7 µs | 33 |

(`go test -bench Exchange -cpu 1 ./internal/trial/load`.) With no goroutine reading an idle connection, nothing notices that its gateway has died, and a
request without a key that is written to it cannot be retried. So a connection idle for 5 ms is tested with one non-blocking read.

## It collapsed under a backlog

These runs sent Larkspur's mix for 6 or 8 s to one stub server, and checked every digest. The 32-core host had a load average of 75 to 88
from other work, so stalls came by themselves, and the figures are rough. "Collapsed" means still running after 11 or 12 s, or worse.

| generator | 12,000/s, 1 core | 20,000/s, 2 cores | 40,000/s, 3 cores |
| --- | --- | --- | --- |
| dial whenever no connection is idle | collapsed; kept up (lag p99 99 ms) | kept up (3.7 ms) | collapsed twice |
| the same, catching up at twice the schedule's speed | collapsed | fell behind (107 ms) | collapsed |
| at most 1,000 dials a second for each core | kept up twice (2.4, 3.7 ms) | not run | kept up (98 ms); fell behind (266 ms), but ended on time |

A request costs 35 to 43 µs of CPU when all is well. In the first collapses, at 20,000/s on one core and 50,000/s on three, it cost 219 and 293 µs,
lag passed 17 s, and both ends ran out of descriptors. Each late request found no idle connection and dialled, which made the next one later.

My first guess was that the burst after a stall was to blame, so I spread it out (`patches/load-pacer.patch`). It did not help, and after a
forced 600 ms stall at 10,000/s it made lag worse (p99 660 ms against 562). The growth in connections feeds itself however it starts, so the
fix is to bound that: a request that may not dial takes the next connection to come free. Its wait counts as the generator's lag, so a
server that stalls for long at a very high rate makes the run not count, instead of being quietly offered less load.

## The method body

A booking's 31 methods take 458 µs, of which 54 µs is not the fixed work: 60 allocations and 25 KiB, which are its payloads
(`go test -bench Booking ./internal/trial/wiring`, same host). A call carries the hash state of its path rather than the text, and digests are
hashed in place. The client's own working-out of a booking's digest, which shares no code with this, takes 5.3 µs.
