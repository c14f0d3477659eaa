# What a request without state costs

**Problem.** At its best rate Larkspur takes about 500 µs a request, of which 250 is fixed work, and two goals on that rate were missed. The cores are full,
so only less CPU helps. **We removed about 9 µs, or 2%.** That is less than one run's noise, and both goals are still missed.

All runs are `bench/run --only placewell`, on 8 cores of a 32-core AMD EPYC virtual machine, with other benchmarks on its other cores. Unless a line says otherwise,
figures are µs a request from `perf record -C`, scaled so that the fixed work is 250. Variants that could be switched took turns of 0.3 s in one cluster, for 22 s.
There two turns of the *same* setting differed by 5 µs in all, most of it in the collector, and by about 0.5 in any other part.

## The profile

At `2327041` and 14,000 requests/s, a request made 3.8 writes, 6.4 reads, 0.9 sleeps and 1.9 context switches. No Go function took over 1.5% of it.

| | processes | nodes | |
| --- | --- | --- | --- |
| writes, in the kernel | 20 | 21 | about three quarters of a node's are its answers to clients, which the floor also pays for |
| allocation | 22 | 4 | payloads and their copies are two thirds; 3 is stack walks for the heap profile |
| `rpc` and TLS | 30 | 9 | |
| the agent and the codec | 24 | | |
| reads and polls, in the kernel | 8 | 7 | |
| scheduling, sleeps and rounds | 18 | 17 | |
| everything else | 41 | 30 | |

A small allocation costs about 0.4 µs here, probably because its memory is in no cache. Samples gather on the first instruction that must wait for such stores: three quarters of
those in the codec's `Copy` are on the load of a slice that it has just written. So the count of allocations seemed to matter more than their size.

## Kept

Three runs of each at 13,000 requests/s, alternately. The first four rows overlap.

| all samples in | `2327041` | `fd7627f` | the change |
| --- | --- | --- | --- |
| the heap profile's sampling | 3.0, 2.8, 2.8 | 1.0, 0.9, 0.8 | a program samples every 2 MiB, not 512 KiB |
| contexts and timers | 10.4, 9.8, 9.7 | 8.0, 7.9, 7.7 | a far deadline gets its timer only if its work outlasts a shared one of 0.5 s |
| allocation | 26.9, 24.9, 25.6 | 21.6, 21.5, 21.3 | those two; and the URL, header values and reply are parts of structs that exist anyway |
| the codec | 19.4, 18.3, 19.1 | 17.0, 16.5, 16.3 | a value of slices and pointers is copied without a pool |
| parsing URLs | 1.3, 1.4, 1.4 | 0.5, 0.5, 0.5 | `internal/uri`, which a fuzzer compares with `net/url` |
| **all but the fixed work and the planner** | **250, 239, 250** | **238, 240, 233** | |
| the benchmark's own figure, unscaled | 553, 539, 558 | 548, 547, 538 | |

| alternately | `2327041` | `fd7627f` |
| --- | --- | --- |
| best rate, with `--seconds 3 --warm-up 30s` | 14,973, 13,828, 14,619 | 15,294, 15,407, 14,931 |
| the same, confined | 14,918, 15,440 | 16,285, 14,943 |
| one remote caller's latency over Weaver's, 128 bytes | 0.83, 0.78 | 0.76, 0.75 |
| 64 callers' rate over Weaver's, 128 bytes | 2.44, 2.20 | 2.18, 2.35 |
| a local call, ns | 39 | 34 |
| an idle node, on 5 cores: MiB, and % of a core | 29.8, 0.45 | 29.4, 0.45 |

The median best rate rose by 5%, but the profile explains only 2. Two more runs of an early form of the new code, at 14,000 and 13,500 requests/s, were overloaded; so was the old code's next.
One later run beside the peers, with `--seconds 4 --warm-up 40s`, gave only 13,468: 1.10 of Weaver's without its listener, and 0.54 of the floor's. The old code did not run beside it.

The prices: a heap profile has a quarter of the samples. A served call is 80 bytes larger. A handler that keeps its request's URL keeps the exchange too.

The shared timer nearly brought a leak. Followers of a context that had ended still pointed at each other, so one long stream would have kept every request that was under way with it. That has a test.

## Not kept

| idea | result |
| --- | --- |
| Hold every write until the round's work is done ([patch](patches/rounds-held-writes.patch)) | The kernel's writes went from 39.2 to 38.3. Most writes already yield first, and a link seldom has two messages in a round |
| Let all of a round's calls draw the same share, so that fewer links are active | 39.1; and 38.4 with held writes. The second choice spreads them again |
| Both, with no second choice, as a bound | 35.8, and reads 10.5 against 10.9. That is under 1%, for losing the only choice that sees a queue |
| No read after a short one, as a bound ([patch](patches/sockets-bounds.patch)) | The kernel's reads took 9.0, against 10.8 and 10.4, and in another run 10.8 against 11.0 and 11.3. 6 and 12 requests were not done, probably for lost wake-ups. A safe form needs a poller of our own |
| Buffers from the pool for each batch, not the connection's own (same patch) | Nothing: `rpc` and the pool took 25.1, against 25.3 and 24.7 |
| Writes that skip `RawConn` (same patch) | About 0.5, and it needs its own guard against a closed descriptor |
| Longer rounds ([patch](patches/rounds-stretched.patch)) | Nodes took 73.4, 70.3, 68.7 and 70.0 at 2, 3, 4 and 6 ms. With processes at 3 ms and nodes at 5, all took 210 against 221. [As before](spare-processors.md#where-the-rest-goes-and-what-did-not-remove-it), that spends the 50 ms |
| Lists with one timer each, for far deadlines and for the lane's lookouts ([patch](patches/timer-lists.patch)) | Deadlines gained as much as they do now, with twice the code. Starting and stopping a lookout took 0.9 against 1.1, and each slow request needed a second goroutine |
| Read `/proc/stat` with a raw call | Nothing; see below |
| Carve the copies of local arguments from larger blocks | Not built. It might save 5 µs, but a module that kept one small argument would keep the whole block |
| One processor for a process with too few reads for rounds | Not built. The two isolated modules' processes take 3 µs each beyond their work, and 2 when confined |

**A wrong guess.** Go's monitor thread took 6 to 7 µs, and we blamed each review's slow read of `/proc/stat` for rousing it. With a raw call it took 6.5. Half of that is
its slowest pace, 100 wake-ups a second in each of 16 processes. The rest is in the processes that make no rounds.

## What is left

- **The planner's search** took 0.3 to 6.5 µs a request some 40 s after the load began, and over 2 in most runs. That is about when the benchmark begins to try rates.
- **The seven idle managers and store replicas** take 0.65 µs each.
- The rest is messages between processes and the copies of local arguments. Fewer messages need a better layout, and the copies keep a local call like a remote one.
