# What a request costs the user's process

**Problem.** On real machines the user's process ran about 305 µs of Go code for each request, beyond the modules' own work. The aim was 150.
**It now takes about 280, or 270 with a standing goroutine for delayed flushes, so the aim is missed.** A local call had also become
half as fast in v0.5.0 as in v0.4.0, and that is mended.

The profiles are `perf record -a -g` for 14 s on 20 one-core machines, with Larkspur at 0.75 of its peak. Each sample is charged to the innermost function
that is ours or the workload's, so a function pays for its allocations. Hosts drift, so figures are scaled until the machines' network tunnel takes 450 µs.

## What a request touches, and the least that it needs

A request makes about 19 local calls. Every wake-up starts with cold caches, so the cost follows the cache lines that it touches, and not its instructions.

| step | before | the least | now |
| --- | --- | --- | --- |
| finding a local call's callee | four loads, each waiting for the last | one record | one record, the `traffic.Site` |
| its atomic additions | 4 | 2: one holds the replica open, and one lets it go | 2, or 4 on a goroutine that the method started |
| its lease check | the monotonic clock, and a system call after each pause of 0.1 ms | one counter | the time-stamp counter; the wall clock after a pause; a system call every 20 ms |
| a copy of a slice | an allocation, through six functions of `reflect` | the allocation | the allocation |
| a remote call with one slice of strings each way, at both ends | 11 allocations, 4 pooled buffers and a timer | 4 for the values and 1 for the callee's context; 2 buffers | 7 allocations, 2 buffers and no timer |
| a relayed request that makes one local call | 10 allocations and a timer | the request, its text and header, a context, and 2 copies | 9 allocations and no timer |

`internal/agent/budget_test.go` holds calls and requests to these allocations.

## Kept

These went into one build, and each has its own functions in the profile. Two runs of `5745020` took turns with two of the new code.

| change | the part, before, µs | after | gain |
| --- | --- | --- | --- |
| Copies and decoded slices are allocated by the runtime's functions beneath `reflect` | 24.5, 23.7 | 18.6, 17.5 | 6 |
| The lease check reads the time-stamp counter and the wall clock | 4.8, 4.1 | 1.6, 1.7 | 3, and 4 more in the kernel |
| A call's site holds all that it needs, and a call on the handler's goroutine is not counted for its request | 14.9, 15.3 | 12.7, 12.7 | 2.5 |
| A served call's deadline gets a timer only after 0.5 s | 9.6, 9.7 | 6.6, 6.5 | 3 |
| A remote call's values stay on the stack, and each end borrows one buffer | 14.8, 14.8 | 13.0, 12.0 | 2.5 |
| A plain request target is parsed without `net/url` | 13.1, 13.1 | 10.1, 10.1 | 3 |
| Work that enters makes frames only for what its own entry reaches | 5.0, 4.2 | 4.7, 4.0 | within the noise |
| **all of the process's Go code** | **308, 306** | **285, 280** | **25** |

Two more runs, after delayed messages got a standing goroutine, gave 271 and 269. One run's median latency varies by a fifth, so these runs show nothing about it.

The decoder's loop later kept its offsets in registers. That took 15% off decoding 2 KiB of structs in a warm benchmark, and was not run on real machines.

**The wall clock's price.** A lease must be read against a clock that runs through a suspend, and only a system call reads that one. The wall clock runs through
a suspend too, but can be stepped. So a reading is trusted for 20 ms only while the wall clock and the counter both say that it is recent. To mislead the check, a machine
would have to suspend, resume and have its wall clock set back by the suspend's length, all within about 50 ms of running time. A real suspend was not tested.

## The local call

v0.5.0 [removed two pieces of assembly](pruning.md), which together earned under 1% of a request. Without them each call read the monotonic clock and made two more atomic additions.
Both pieces are back, since a local call has a goal of its own and the clock also costs a cold machine more than we had reckoned. On a busy host the counter took a call from
95 ns to between 61 and 73, and the goroutine's address then took it from between 70 and 80 to between 44 and 54.

`bench/run --only local,remote` on an otherwise idle 32-core AMD EPYC virtual machine, alternately:

| | v0.5.0 | `95d8170` | goal |
| --- | --- | --- | --- |
| a local call, ns | 93, 73, 69 | 51, 50, 52 | |
| Weaver's time over ours | 1.41, 1.71, 1.85 | 2.77, 2.50, 2.64 | 3 |
| 64 remote callers of 128 bytes, over Weaver's rate | 1.63, 1.67, 1.56 | 2.27, 2.54, 2.65 | 2.5 |
| the same with 2 KiB | 1.79, 1.97, 1.98 | 1.78, 1.94, 1.74 | 2.5 |

On another host, pinned to one core, twelve turns gave a median of 39 ns against Weaver's 134, which is 3.4 times. The remote rows include the change to [datagrams](datagrams.md).
A busy link of 2 KiB calls outruns their window and uses the stream. v0.4.0 met that goal with [several connections](transport.md#a-busy-link-gets-lanes), which no real fleet opened, so they stay out.

## The best rate on one host

`bench/run --only placewell --seconds 3 --warm-up 30s` on such a machine, alternately. The new code has all of the release's changes up to that commit, and not only these.

| | v0.5.0 | `6b82eab` |
| --- | --- | --- |
| requests/s | 13,498, 14,018, 12,955 | 14,391, 14,143, 14,499 |
| a booking's p50 at that rate, ms | 16.3, 15.1, 15.1 | 13.2, 11.0, 12.9 |
| CPU a request, µs | 579, 553, 597 | 555, 557, 545 |

The peers ran beside the second run. We made 1.83 times Weaver's rate, 1.01 times its rate without its listener, and 0.56 times one plain process's. The goals of 2, 1.5 and 0.75 are all missed.

## Not kept

| idea | result |
| --- | --- |
| Half the room for garbage or less, so that memory is reused sooner | Allocation took 36 µs against 37, and collection 16 against 8. A page comes round after a second or more either way, and no cache keeps it that long |
| Five times the room | Collection and the regrowth of stacks took 5 µs against 12, for 128 MiB more in each process, and for more page faults while it filled |
| Prefetch the memory that the next copy will get ([patch](patches/process-prefetch.patch)) | In turns of a second, the codec and the workload's own code took 65 µs without, and 61 and 61 at two distances. The whole process did not measurably gain |
| Let idle workers wait in a large frame, so that the collector does not shrink their stacks ([patch](patches/process-stack-ballast.patch)) | Growing stacks took 0.3 µs against 2.2 and 2.6. But Go starts each goroutine with the mean stack, so a burst of connections could take several times the memory |
| Pool the function that a remote call gives to the router | Not built. A pool's `Get` and `Put` took longer in the profile than a small allocation |
| Read the replica once in a flat call | 38 to 41 ns against 38 to 43 |
| Carve copies from larger blocks | Not built. It might save 8 µs, but a module that kept one small argument would keep the whole block |

**A wrong guess.** We expected the sites to save 6 µs, since the function that found a callee took 8. It now takes 5, and some of the rest has moved to its neighbours: a call still needs
its edge, its binding and its replica, and each is a cold line.

## What is left

| | µs |
| --- | --- |
| the transport: `rpc`, datagrams with their encryption, and sockets | 82 |
| the workload's own code, which makes and checks its payloads | 38 |
| the agent, with its contexts, counts and clock | 46 |
| the codec, of which about half is the allocation of copies | 30 |
| Go's scheduler and collector | 35 |
| tables and the store's client | 21 |
| the relay and the router | 17 |

No function of ours takes over 5 µs by itself. The workload, the copies that keep a local call like a remote one, and the scheduler and collector already add up to 100.
So 150 needs fewer wake-ups for each request, or code that is laid out to share cache lines and pages, and not a shorter path through these layers.
