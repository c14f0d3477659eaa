# A load in pulses, and eight nearly full machines

## The problem

The benchmark's Larkspur made 2.01 remote calls a request on 8 machines, where the simulator made 1.4. A second run made 2.39, with
machines from 56 to 95% busy. We guessed that the search or the mover had failed on a fleet so full: two copies of every module take 88% of its memory.

Logging the planner's model at each review showed another cause. A third run reached 1.5 calls in 20 s, kept them for a minute, and then
**regrouped to 2.3**. The benchmark sends for 4 s and waits 2 s for its slowest requests. Machines report at different instants, so at the edge
of a pulse their last reports read 68, 26, 33, 22, 6, 86, 13 and 65%, and in the middle 92, 77, 98, 45, 47, 93, 80 and 92. Two periods in a row with about as many requests
counted as steady, and that picked out the edge every time. The fit laid the difference on modules: `units`, of 1 µs, came to cost 17, and `network` 35 for 23. Then the
planner bought remote calls to cure an imbalance that was not there. Any batch job or bursty client could do the same.

The simulator showed it once its machines reported at different instants (`Staggered`), and only with the pulses shifted by a second against the planner's periods.
The worst of four such seeds went to 2.32 calls, and its busiest machine's load rose by a third.

## The fit

| step | result |
| --- | --- |
| Compare means over 12 s, of both the CPU and the work that was expected | The drift went, but for one module: 0 µs for 9 |
| Fit the cost of a call to such means too | None is off by more than 5 µs and a fifth (`TestALoadThatComesInPulsesSkewsNoCost`) |
| The same, on generated programs | Worse. On one, a request's fitted CPU slid from 5.5 calls' worth to 3.9, and the planner bought a layout with its busiest machine at 1.38. Only the kinds' shares were fitted, so nothing held the whole |
| Fit each kind's own CPU once the means have settled, and let no module cost less than nothing | It stays at the true 5.6. **Kept** |

With a quieter measure of balance, more layouts counted as steady, and one seed kept 2.24 calls for good: a steady layout gave way only for 12% of a
request's CPU, and where calls are cheap, 0.8 of one is less than that. The bar is now 15% of the cost of the calls themselves, which no fit can move.

Means of `BenchmarkSmallFleets`, which has no pulses, before and after: 2.58 and 2.58 calls at 60 s, the busiest at 1.21 and 1.19, 185 and 170 starts; after a shift, 2.22 and 2.26 calls.

## The search

It is unreliable on this fleet, where each kind has one or two machines and counts cannot even anything out. On one instance it found scores from 3.04 to 4.14. Below are means
of 16 seeds on two instances taken from real runs; lower is better. The variants are in [two](patches/placement-search-variants.patch) [patches](patches/placement-lone-ramp.patch).

| variant | first | second |
| --- | --- | --- |
| as it was | 3.40 | 3.95 |
| other heats | 3.31 to 3.55 | |
| a lone replica costs little at first | 3.34 to 3.70 | |
| machines may be overfull at first, at a rising price | 3.36 to 3.58 | 3.87 to 4.16 |
| imbalance counts little at first | 3.28 to 3.34 | 3.89 to 4.04 |
| three times the effort | 3.16 | 3.85 |
| that, in ten runs and not three (**kept**, for the first search on up to 24 machines) | 3.12 | 3.65 |
| that, and imbalance counts little at first | 3.14 | 3.60 |

We had expected the tight packing to be the wall, and neither way through it helped. Runs settle early, so more of them beat longer ones.

A real run then chose a layout of 3.82, with `spot` apart from `forecast`, on an instance where these searches average 3.30. They had left out the price of change, which the first
search weighed against only 100 s of saving. With that price, the second instance above and this one scored 3.69 and 3.47; against 1,000 s, 3.67 and 3.29. So a small fleet's first search
now takes the long horizon. Runs that keep machines in pairs, so that both replicas of a module move at once, gave 3.56 and 3.28, which was too little for one more kind of run.

## Balance

The busiest machines stay at about 1.2 times the mean. `routing` and what it calls take over a third of the work and 960 MiB, and a third copy would fill the fleet to 96%.
A charge for the peak within a small fleet's slack gave, over 12 seeds in the simulator:

| charge | remote calls | CPU a request, µs | the busiest machine's, times 8 |
| --- | --- | --- | --- |
| none (**kept**) | 1.44 | 471 | 608 |
| half | 1.49 | 474 | 605 |
| whole | 1.70 | 486 | 586 |

The last buys 4% of capacity with 3% of CPU and a fifth more calls, which real networks would charge more for. Routing weights cost nothing to change back, so they alone give up the slack,
as the busiest machine nears 75%. On the first instance, weights with no slack at all took 2.4% off the peak for 0.02 calls.

## What it did to the strategies

`BenchmarkStrategies` was run again afterwards, at 0c8e8ea and f936777. Each cell is the first route's p99 in ms, and the module starts in ten minutes.

| | Larkspur, before | after | a generated program, before | after |
| --- | --- | --- | --- | --- |
| 10 s bursts in each 30 | 11.5 / 0 | 10.1 / 0 | 708 / 0 | 13.1 / **224** |
| period 2 s | 11.9 / 0 | 10.4 / 0 | 109 / 0 | 3.7 / 153 |
| period 60 s | 10.2 / 49 | 10.5 / 0 | 5.3 / 413 | 5.4 / 475 |
| flips after each move | 9.5 / 49 | 10.8 / 0 | 4.5 / 548 | 5.4 / 451 |
| a lasting shift | 10.4 / 49 | 10.8 / 0 | 3.6 / 293 | 5.2 / 368 |

Larkspur's first layout now suits the second mix nearly as well as a move did. On the generated program, bursts now change shapes, which they were meant never to do. They saturate
machines for a third of the time, so we kept that. A lasting shift is followed less well there; which change caused either was not established.
