# Why one workload ended in different layouts

**Problem.** Three runs of `bench/run`, on 8 machines, ended with 5 to 8 groups, 1.35 to 1.60 remote calls a request, and best rates from 13,100 to 15,600. **This is better, and not solved.**

All figures are from the planner's simulator. `BenchmarkLuck` repeats a warm-up with reports that differ only by noise. The change was not timed on real processes.

## The cause

- **It is the search, and only on a nearly full fleet.** On 20 and 150 machines, eight runs each ended 0 to 4.6% above the best layout that long searches found. On 8, they were up to 16% above.
- **The first search decides.** Its scores ranged from 3.56 to 4.20 remote calls, where a request costs 4.4. Its ten runs of annealing each begin at the best so far, and so stay in one valley.
- **Nothing corrects it.** Later searches begin at the same layout, and a steady layout is left only for 15% fewer calls. No run made a second regrouping.

We had guessed at costs that are measured badly at low load, and at layouts that cannot be reached. With the costs fixed the search varied as much, and every first target was reached.

## Options

Larkspur on 8 machines, 12 runs each. A cell has the least, the mean and the most.

| | remote calls and hops | the busiest machine's CPU, % | module starts |
| --- | --- | --- | --- |
| as it was | 2.11, 2.21, 2.44 | 77, 81, 90 | 45, 56, 69 |
| **four first searches side by side (kept)** | 2.05, 2.12, 2.22 | 75, 81, 83 | 45, 56, 67 |
| a second look as long as the first, which may take 600 s to pay ([patch](patches/placement-second-look.patch)) | 2.11, 2.18, 2.44 | 77, 81, 90 | 45, 65, 107 |
| both | 2.05, 2.12, 2.22 | 75, 80, 83 | 45, 60, 99 |
| an estimate that charges for imbalance sooner ([patch](patches/placement-estimate.patch)), and the long second look | 2.09, 2.14, 2.22 | 78, 84, 91 | 42, 58, 67 |

The searches take half of the leading manager's cores, up to four, so they take no longer than one. **A manager with under four cores, or a fleet with a saturated machine, still makes one search.**

These changed the mean of a fixed instance by less than its spread, at equal effort: independent starts that are ranked by their true score, a warmer end to each run, and a cooler start.
One generated program on 14 machines has a layout that is 15% better than the usual one, which about one search in eight finds. A search that reaches such layouts every time needs better moves, and none was found.

## A booking's round trips

The objective gives a booking's time a tenth of a remote call's CPU, for each call in series. We raised that to 4, 11 and 31 times as much, with its route keyed as in the trial.

| weight | 20 machines: calls + hops | 600 machines | 24 machines in 3 zones |
| --- | --- | --- | --- |
| as it is | 3.0 + 0.60 | 3.0 + 0.59 | 3.0 + 0.67 |
| 4 times | 3.0 + 0.35 | 3.0 + 0.37 | 3.0 + 0.54 |
| 11 times | 3.0 + 0.35 | 3.0 + 0.33 | 3.0 + 0.54 |
| 31 times | 3.0 + 0.25 | 3.0 + 0.23 | 3.0 + 0.54 |

Each is the best of four searches. So **three calls are a limit of the memory, and not of the objective.** Pricing holds 890 MiB, routing 960, compliance 280 and inventory 270, on machines of 1,600, and the ledger may run on only a
tenth of them. Two calls need bookings to enter on the ledger's machines, which only a fleet of about 8 to 12 can afford. A weight buys only the hop, which the proxy removes anyway, so none was added.

With three zones, three searches of four sent bookings to the owners of inventory, at 3.0 + 0.96. The model does not know that a busy key's requests go elsewhere and make a fourth call. That is open.
