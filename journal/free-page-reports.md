# Free memory stalls the network

The fixed paces of prefaulting and freeing are superseded: a process now [asks its node for each step](rollout-phases.md#the-changes).

**Problem.** With [warm memory](warm-memory.md), a rollout added only about 4% of CPU, and still raised booking p99 by half on one-core machines. On 40 machines of two cores, four to a host and 37% busy,
it went from 34 to 85 ms, with single seconds at 200 to 360. CPU could not explain that.

**How we found it.** A sample of every core each 1 to 4 ms, a real-time thread on each core that logged any gap, and a log of every call over 80 ms.

- On one core, the node's refill of its reserve ran for 7 to 13 ms at a time with no interruption, for a minute after each rollout. Those were huge pages that the hypervisor had to supply.
- On the larger hosts no thread ever saw a gap. But all calls to and from one host stopped together for 120 ms while its cores were idle, every 2 s, as green grew and as blue exited.
  That is the period of the guest's free-page reports. The hypervisor seems to discard those pages on the thread that also carries the network; we could not look at it.

So the cost of a report is a stall in proportion to the warm memory that is free at that instant, and then the cost of getting it back. We kept 64 MiB a core free ahead of green, which was 512 MiB on such a host.

## Changes

| change | why | what it gained by itself |
| --- | --- | --- |
| Blue frees 8 MiB every 50 ms, not 24, and the node follows with no slack | About 56 MiB were in transit at each report | The reserve is 90 to 100% full as blue exits. It used to need a minute of refilling |
| Cold memory is taken in small pages on a busy machine | They can be stopped after 64 KiB | Not measured apart from the row above. It was a mistake, and was [undone](background-budget.md#where-the-cpu-went) |
| The throttle gives green only what is spare beyond 35% of the machine | A slow machine went to 95% busy, and lost 18% to its host | With the two above, on 20 one-core machines at 0.9 of peak: 115 ms to 94, from a steady 59 and 58. The cut went from 31 s to 45. One run each |
| **Green prefaults its heap** at 400 MiB/s, and the node keeps 12 MiB free | A module's own `open` takes 10 GiB/s, and so needed the large lead | On the 40 machines: p99 63 ms to 49, and the worst second 189 to 89, from a steady 33 and 35. The cut came 3 s later. One run each |

With all four, 152 machines of two cores had a p99 of 46.6 ms through a rollout, after 45.3. On one-core machines that were 60% busy or more we could not show a gain from prefaulting.
Their tail comes from the host's quota. Two such runs gave 132 and 135 ms, after 82 and 70, but we were copying files to those machines meanwhile, so they prove nothing either way.

Prefaulting uses `MADV_POPULATE_WRITE` on the range that Go will fill next, sized by the last version's modules. Go does not know of it, so its scavenger leaves the pages alone, and it need not clear them again.
Once a module has stopped in a process, the heap has holes and prefaulting stops, since it could otherwise make more resident than the modules need.

## Not built

- *Touching the heap through Go's allocator,* and dropping it before `open`. Go would account for it, but would clear it a second time, and its scavenger could free it while a module waits.
- *Sizing it by blue's resident memory.* A program that had shrunk would then keep its old size through every later version.
- *A forked child that keeps blue's pages as the reserve.* Nothing would be freed or cleared, but blue would never really be gone.
- *A reserve in a process of its own, at idle priority.* These kernels do not preempt a page fault, so it would stall the core just the same.

## Wrong guesses

We first suspected the collector. It takes 0.16% of a one-core machine, in bursts of 5 ms, and is no cause. We then took the stalls for starved threads, until the samples showed idle cores.
The exit still loses 5 to 10% of blue's memory, probably where a freed page merges with a reported neighbour.
