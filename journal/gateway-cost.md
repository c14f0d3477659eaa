# What a request costs its gateway

**Problem.** On real one-core machines a node spent about 200 µs of Go code on each request, mostly to pass it on. The aim was 70.
**It now spends about 160, so the aim is missed by far.** We did not see the change in a booking's latency, which varied more than that between runs.

Figures are µs of the node's Go code for each request of Larkspur, of which 24% have a key. They come from twenty one-core AMD EPYC virtual machines
at 0.75 of peak, with 20 s of `perf record -a -g` in each run. The hosts drift, so each run is also divided by the CPU that the hosts' network tunnel took in it.

## What a request touches

Allocations and the calls on the client's socket and the leases' clock are counted by `TestARequestKeepsToItsBudget`, which holds them in CI.
It leaves out the store's client and the sending of a frame. The other rows were counted from the code.

| | plain, before | plain, now | the least | keyed, before | keyed, now |
| --- | --- | --- | --- | --- | --- |
| allocations | 10 | 0.04 | 0 | 29 | 4 |
| bytes allocated | 1,617 | 131 | 0 | 3,049 | 660 |
| timers started and stopped | 2 | 0 | 0 | 4 | 0 |
| header maps filled | 2 | 0 | 0 | 2 | 0 |
| system calls for the clock | 4 | 1 | 1 | 4 | 1 |
| reads and writes of the client's socket | 3 | 3 | 2 | 3 | 3 |
| wake-ups of its goroutine | 2 | 2 | 2 | 4 | 4 |

Of the clock's three calls that went, one went with the new admission and one with a cheaper `clock.Before`, which still makes a call now and then.
Go's own clock is still read about ten times. That needs no system call, and only the first reading after a wake-up shows in a profile.

## What v0.5.0 had added

A plain request went from 7 allocations at `a65e469` to 10 at `24081e0`. Two commits had removed short cuts because a warm benchmark valued them
at 1 and 2 µs: `684f5ee` parsed each target with net/url again, and `16eaeec` gave each deadline a timer again. Request IDs, the routes' quotas and the details
of the client's connection added code without adding allocations. `BenchmarkRequest`, which includes the process's side, went from 12.1 to 15.0 µs and from 18 to 24 allocations
(medians of three alternate runs on one core). We did not measure each of these by itself.

## Kept

The runs alternated. Each row is a part of the call tree, so it shows what its change gained with the others in place.

| part | the change | `479d325` | with the changes |
| --- | --- | --- | --- |
| parsing | The header becomes a sorted list, and a plain target skips net/url. Heads share blocks of memory that are never written over | 9.6, 9.1 | 5.2, 4.6 |
| matching a route | The mux is asked in advance about each path that a pattern spells out | 5.6, 6.4 | 2.1, 2.3 |
| encoding the request | It is encoded from the list into reused memory, and the local address is kept with the connection | 8.2, 8.1 | 5.0, 5.4 |
| the ledger | A write's time limit is a pooled `lifetime.Timeout`, not a standard context | 8.6, 8.8 | 4.7, 4.5 |
| the response | The lane takes it whole, as a list | 15.0, 13.6 | 11.1, 10.9 |
| writes to streams | A write that need not wait goes round Go's poller | 5.9, 6.0 | 2.7, 2.4 |
| deadlines and watching clients | Requests share a timer, and get their own only once they are slow | 8.4, 10.6 | 7.2, 7.1 |
| the collector, and growing stacks | All the above, and the request's own memory and stream are reused | 7.4, 7.8 | 3.1, 3.3 |
| all else | | 133, 134 | 129, 128 |
| **in all** | | **201, 204** | **170, 169** |
| over the tunnel | | 0.435, 0.429 | 0.364, 0.351 |

Three later changes were measured together with other work on admission and on the store's client. The total was then 164 and 159, or 0.359 and 0.357 of the tunnel.

- A request with a key has its client watched from 200 ms, since it runs on anyway. That row went to 4.0 in both runs, but those runs also had fewer slow requests.
- A request of the newest version ends without a system call for the clock, which had cost 1.2 µs with the kernel's part.
- Admission had begun to sample clients' sockets with an ordinary system call, which [wakes Go's monitor thread](monitor-thread.md). That took the total back to 191 and 177.
  With a raw call the monitor went from 35.6 µs to 7.2, the kernel's part included. The samples still cost 7.

**The prices.** The code is about 650 lines longer. A request in flight holds 4 KiB for its reply. The verdict on a release does not count as abandoned a keyed request
that ends within 200 ms. In the gateway `http.Request.Header` must not be read, because it is nil in the lane.

## Not kept

| idea | result |
| --- | --- |
| Load the path's 1,142 hottest lines of code in bulk after each wake-up ([patch](patches/warm-code.patch)) | It ran on half of the machines. The loads took 9 µs, and saved only 1 or 2 |
| No read that ends in `EAGAIN` | Not built. All of a client's reads take 3.5 µs in the kernel and the system call. Go forgets a socket's readiness as each read begins, so skipping the attempt can lose a pipelined request or a close. Staying inside one read would block `Close` and the handover to net/http |
| Answer the client from the goroutine that reads the process's reply | Not built. It would save one hand-off of about 4 µs, and be a second copy of the request's end |
| Send a keyed request to its process while the claim is being written | Not built then, but [later](overlapped-claims.md). The process must wait for the claim, and word of that takes the same hop. Only a receipt from the store to the process would save one trip, for another packet on each booking |
| Store the answer while it returns | Not built then, but [later](overlapped-claims.md). The client may not have it before it is stored, so the process would write the ledger itself. That saves one trip between machines, but moves the ledger's last step into the user's program |

**A wrong guess.** We took a cold request's cost for misses of the instruction cache. But its code loads in 9 µs, and runs little faster afterwards.
Lost branch prediction would fit that, and would favour inlining. We did not read the processor's counters, so this is not proved.

## What is left

In the last run, of 159 µs:

| | |
| --- | --- |
| the lane, routing, admission, counters, the fingerprint and the ledger | 62 |
| Go's scheduler, timers and collector | 25 |
| the store's client, with its calls | 21 |
| choosing a process and sending to it, and writes to streams | 20 |
| receiving replies and receipts | 17 |
| reports, the monitor thread and delayed messages | 13 |

No function but the entry to system calls takes over 3 µs. Even a gateway with no logic of its own would take nearly 100, on this transport and scheduler.
