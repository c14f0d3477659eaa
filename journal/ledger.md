# The ledger and the gateway's edges

Who gets a replay, and chains of redirects, are in [replays](replays.md).

**Problem.** A key must run once although store operations are lost, late or reordered, and gateways die at any step.

**Design.** Two conditional writes for each request, and no read: a claim that loses returns the record that beat it.
Every write names a revision that was absent, a tombstone or the attempt's own claim. The decisions are a pure `Attempt`,
which the simulation drives with lost, late and refused writes, lost replies, crashes and any number of gateways.

A million seeds pass (`go test ./internal/gateway/ledger -run 'TestSimulation$' -seeds 1000000`, 32 s). It found no bug in the
real logic, so it was checked against five broken ledgers:

| break | first seed that catches it | seen as |
| --- | --- | --- |
| release without a condition | 0 | two attempts ran |
| keys dropped with their answers | 0 | an answered request is no longer answered |
| no attempt ids | 3 | an attempt lost its claim |
| claims lapse at their deadline | 8 | an attempt lost its claim |
| no tombstone | 45 | a late claim blocked a key under which nothing ran |

In 44% of runs a stopped gateway left the key unknown for good. The fault rates are absurd on purpose, but it shows the
cost of never taking a claim over.

## Choices made by argument, not by measurement

- **An answer that cannot be stored is not given.** `done` promises that a retry gets the same, so the client is told `unknown`.
- **An answer too large to store is given once.** Failing it would waste work that succeeded. A retry is `unknown`.
- **Retention is 10 minutes and 6 hours**, not the usual 24 hours: Larkspur makes 60,000 keys a second, 5 billion a day.
- **A handler's 503 becomes 500**, with the original in a header. Proxies look only at the status. For the same reason gRPC
  clients get codes, since they read both 503 and 504 as `UNAVAILABLE`.
- **A streamed body waits until the handler reads it.** That costs large uploads a round trip, and lets a refused request
  go to another process with its body untouched.

## A bug found by reading

When a handler streamed its response and left part of a streamed body, the gateway interrupted its own read, and
net/http then parsed the rest of the body as the next request. It was refused, but behind a proxy the responses would
have been out of step. A test reproduced it. Such HTTP/1 connections are now closed.

## Cost

The gateway, both ends of the relay and an in-memory store, without sockets or net/http's server, take 10 µs and 34
allocations for a plain request, and 19 µs and 55 for a keyed one (`go test ./internal/gateway -run xxx -bench . -cpu 1`, on a
busy AMD EPYC host). The profile is flat. A plain process needs about 290 µs for a Larkspur request, so we left it. Real machines [later showed](gateway-cost.md) that this cost is many times higher with cold caches.
