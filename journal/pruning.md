# Taking out what does not pay

**Problem.** About 2,000 lines replaced parts of Go and its library. Each was tuned on a shared host, and most were judged by a benchmark of that part alone.
The rule now is that a part must earn 5% on the rig, on real machines, or in `bench/run`'s best rate without doubling p50.

On the rig a request costs about 1,800 µs, of which our own code is about 200, and neither rounds nor lanes run on a one-core machine. In `bench/run` it costs about 500.
So we timed only `bench/run`, where a part has its best chance. **None of this was run on the rig or on real machines.**

| part | what it earns | decision |
| --- | --- | --- |
| `rounds` of up to 2 ms | 10 and 19% of the best rate, at 2.0 and 2.4 times the p50 | Shortened |
| `rounds` of up to 1 ms | 3 to 13%, and 9% on average, at 1.1 to 1.7 times the p50 | Kept, with `processor.Confine` and `cores` |
| `express` | −5 to 14%, with a median of 6% | Kept, narrowly |
| `lifetime` | 6 and 9% | Kept |
| `lifetime.FarDeadlines` | [2 µs a request](request-cost.md#kept), or 0.4% | Removed |
| `uri` | [0.9 µs](request-cost.md#kept) | Removed |
| rpc's lanes | Nothing: they opened at 40,000 calls a second on one link, and all of Larkspur makes about 20,000 here | Removed |
| the assembly in `clock` and `agent/goroutine` | About 38 ns a local call, so about 1 µs of a 30-call booking | Removed, and later [brought back](process-cost.md#the-local-call) |
| the codec's linknames | Roughly 50 ns for each slice that is not raw bytes, and a little for each pointer | Removed, and later [brought back](process-cost.md#kept): they earn 6 µs on a cold machine |

Commit `a65e469` has all that was removed. [This patch](patches/standard-library-only.patch) also does without the three that were kept. The end-to-end suite passes with it.

## The runs

Each run is `bench/run --only placewell --seconds 3 --warm-up 30s`, from commit `423f477`. Two ran at once, on the halves of an otherwise idle 32-core AMD EPYC virtual machine,
and the halves were swapped between pairs. A cell gives the best rate in requests/s, and a booking's p50 at that rate in ms.

First the parts were taken out one after another. *The small parts* are `uri`, the lanes, the assembly and the linknames.

| the step | before it | after it |
| --- | --- | --- |
| without rounds | 14,027 (23.9); 14,929 (21.0) | 12,791 (12.1); 12,576 (8.7) |
| also without `express` | 13,167 (8.7); 11,721 (8.6) | 11,916 (10.0); 11,055 (8.9) |
| also without the small parts | 12,685 (7.6); 11,516 (10.9) | 11,911 (8.5); 12,458 (9.4) |
| also without `lifetime` | 12,150 (12.8); 12,434 (9.1) | 11,434 (12.7); 11,419 (10.5) |
| all four steps at once | 14,199 (14.9); 14,047 (17.9) | 10,902 (8.3); 12,086 (11.5) |

Rounds earned the most, but doubled p50. So on a second machine we tried them at half the length, without the small parts and `FarDeadlines`. That is the code that was kept.

| against | the code that was kept | the other |
| --- | --- | --- |
| no rounds | 14,993 (19.2); 13,012 (11.3); 12,999 (17.1); 13,213 (15.4) | 13,294 (13.7); 11,727 (9.4); 11,989 (9.8); 12,875 (14.6) |
| no `express` | 12,177 (14.1); 15,383 (13.4); 14,411 (18.9) | 12,874 (13.0); 13,501 (14.4); 13,576 (19.5) |
| no `express`, while the host stalled | 11,062 (12.6) | 7,497 (12.0) |
| `423f477` itself, while the host stalled | 11,084 (14.1) | 10,339 (15.1) |

The stalled pair does not count for `express`. Each cluster finds its own layout, and one run is good to about 7%, so `express` and `lifetime` are not proved to be over the bar.
Each of the three was later [measured alone](least-path.md#each-part-alone).

## What the removals cost

In the best rate, nothing that these runs can show. The small parts' two pairs gave −6 and +8%, and the profiles put all five at about 1% together. The kept code's median
over its seven calm runs was 13,200, and the old code's 14,100, but that was on the other machine and includes the shorter rounds. The one pair of the two went the other way.

The benchmarks of single calls do pay:

- **A local call** took 58, 53, 37 and 62 ns before, and 95, 95, 75 and 94 after, in turns on a busy host. It now reads Go's monotonic clock, and counts itself for its request with two atomic additions.
  It still allocates nothing, but it is no longer twice as fast as Weaver's.
- **64 callers on one link** between processes of 4 cores were not timed again. Without lanes they [made 1.7 to 1.8 times Weaver's calls](transport.md#a-busy-link-gets-lanes), where they made 2.8.
- **A flat map** of a type that is not among the codec's 18 common ones is hashed again when it is copied.

Two linknames stay. `clock.Before` reads `runtime.nanotime`, since package `time` is faked in a `synctest` bubble and a system call costs 250 ns. `agent/travel` finds error types by `reflect.typelinks`, which is not for speed.

## Wrong guesses

We expected everything to go, and had deleted it all before the first run. Earlier profiles put `express` at 2 to 7% of the CPU, and we reckoned `lifetime` at 3 to 4%. Together with rounds they are a fifth of the best rate.

`reflect.MakeSlice` allocates a header as well as the elements, which a test of allocations caught. The codec now grows the slice where it lies.
