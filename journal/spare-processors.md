# Only the processors that a process needs

**Problem.** At its best rate, Larkspur on 8 shared cores left an eighth to a fifth of them idle. `perf` at 14,000 requests/s showed the eight main processes at 68, 62, 59, 58, 51, 37, 24 and 22 µs
a request, where one core has 71. The benchmark held each to one core, and the busiest filled first. [A third copy of the hot modules](speed.md#a-third-copy-of-routing) hardly fits.
The peers' processes may each use all 8 cores, so the comparison did not give everyone the same.

All runs are on 32-core AMD EPYC virtual machines. Other tenants moved a request's CPU between 460 and 630 µs within a minute, so variants were switched inside one running cluster, or run side by side.

## Lifting the limit is not enough

One search each, in turn, at `cf662b4`:

| | best rate | µs a request | cores used |
| --- | --- | --- | --- |
| 8 machines of one core, in rounds | 13,829 | 522 | 7.2 |
| 10 such machines | 12,780 | 573 | 7.4 |
| 8 machines of two cores | 14,391 | 519 | 7.5 |
| 8 machines of eight cores | 13,877 | 575 | 8.0 |

More machines make more links, which share fewer writes. More cores fill the host, but Go then wakes a spare processor for every message, and [rounds](speed.md#the-last-tenth-of-the-cores) were only for a process with one.
"Cores used" includes the work that drains after a try, so it reads about 3% high.

## What was built

While its host is short of CPU, a process lowers `GOMAXPROCS` to what it needs, and makes rounds on each processor that it keeps. The time that they rest tells it when to take or give up one.
So nodes and most processes have one, and the two or three hot ones have two. `perf` at 15,500 requests/s then showed 2.4% idle.

Side by side on two halves of one machine, with the halves swapped each time:

| best rate, requests/s | | | |
| --- | --- | --- | --- |
| `cf662b4`, one core a process | 13,561 | 14,036 | 9,696 |
| this, all 8 cores a process | 15,738 | 15,305 | 12,888 |

**That is two changes at once**, of the code and of the set-up. The table above shows that the set-up alone gave nothing. The code does nothing for machines that really have one core, as Larkspur's do,
and the benchmark still runs that set-up, as `confined`.

We did not hold the spare processors in a sleep, which would need no stop of the world. Go's monitor would interrupt each a hundred times a second.

## What it could have cost

- **Callers that wait for each answer.** One machine of 4 cores served a trivial route to 64 such callers. Node and process each took half of the cores and went into rounds, which slowed the callers, which ended the rounds.
  Over the rate with 16 callers, that with 64 was 1.93 and 1.65 before, and 1.66 and 1.44 after. So rounds are now for a process that needs at most about a quarter of the cores, and are shunned for 10 s if their start leaves
  a third of the CPU idle. Side by side, in thousands of requests/s for 16, 64, 256 and 1,024 callers:

  | | before | after |
  | --- | --- | --- |
  | 4 cores | 28, 44, 46, 45; and 26, 41, 40, 40 | 34, 41, 47, 42; and 32, 56, 48, 42 |
  | 2 cores | 19, 22, 23, 21; and 25, 28, 29, 24 | 20, 24, 28, 25; and 23, 26, 25, 24 |

- **A burst of other work.** One review of 100 ms with under 15% idle used to start rounds, and they held until 20% was. At 70% of the best rate with state, a flush of the store or a step of a rollout was enough, and a booking took
  10 to 15 ms more. The length now follows a mean over 2 s, in proportion. Only a CPU that is all used moves it at once.
- **A module that sizes a pool by `GOMAXPROCS`.** A process has all its processors back while a module opens.

## Where the rest goes, and what did not remove it

With the cores full, what counts is CPU. Beside 250 µs of fixed work, a request has about 215 more on a quiet host and 290 on a busy one. The floor has about 50. We guessed that this was the price of waking with cold caches,
and that it would fall with longer rounds, or if a thread stayed on its core. [A patch](patches/rounds-stay-on-core.patch) changed the setting every 0.4 s in random order, for 50 s, and `perf` counted everything but the fixed work. Three runs, each good to about 4%:

| that overhead, over rounds of 2 ms | | moves between cores a second |
| --- | --- | --- |
| rounds of 2 ms | 1 | 7,000 to 9,500 |
| of 1 ms | 1.11, 1.11, 1.08 | 7,800 to 9,600 |
| of 4 ms | 0.94, 0.97, 0.97 | 7,100 to 8,000 |
| a thread is pinned only while it sleeps, so that it wakes where it was | 0.94, 0.99, 0.95 | 5,800 to 6,500 |
| the same, unless its wake-ups have been 0.5 ms late | 0.97, 1.00, 0.94 | 5,900 to 7,400 |
| every process pinned from outside, as a bound | 0.91, 0.87, 0.89 | 100 to 200 |

The guess was mostly wrong: even the bound is 5% of a request, and it left a quarter to a third of the cores idle. Pinning during the sleep gives about 2% for four system calls a round, since the kernel then moves the thread that was preempted instead.
Pinning for longer would be inherited by any child that a module starts. Rounds of 4 ms spend the rest of the 50 ms. None was kept.

| µs a request, at 15,500/s | processes | nodes | could go |
| --- | --- | --- | --- |
| system calls and interrupts | 41 | 35 | 3 are bare acknowledgements, which no socket option holds back. Sending each gateway to one replica might save 8, by arithmetic |
| allocation, collection, and copies of local arguments | 34 | 5 | about half is the copies, which keep a local call like a remote one. The floor and Weaver share memory |
| Go's scheduler and growing stacks | 16 | 8 | |
| `rpc`, its sockets and buffers, the codec and TLS | 39 | 11 | |
| admission, routing, counting, HTTP | 21 | 9 | |
| deadlines, clocks and contexts | 8 | 4 | about 6, with one timer for a connection's far deadlines |

No row has a piece of over 2% of a request that we know how to remove.

## The planner's search

In one profile the leading manager used half a second of a core in 4 s, for a routine search. On full cores that fails a try. We first [searched less often](patches/placement-steady-pause.patch) on a steady layout. In `BenchmarkSmallFleets` that
left 2.34 remote calls after a shift of the mix, against 2.28, and with the pause only from the third search on, 2.25. [Letting the search rest](quiet-rollout.md) changes no layout, so that was kept instead.
