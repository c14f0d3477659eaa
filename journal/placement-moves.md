# When and how to move

Figures are from the simulator unless they say otherwise: 60 machines about half busy, a 1 ms round trip, and a queue at
each machine. They rank strategies; they do not predict real latency.

## Five ways to decide

Each ran the same ten minutes of traffic from the same settled layout, with the same mover (`BenchmarkStrategies`). A cell is the
first route's p99 in ms, and module starts. The second program was not used while the rules were chosen.

- **frozen** only shifts weights. **eager** searches every 2 s and takes any gain.
- **threshold and dwell** takes a 5% gain that has lasted 20 s. **plain rent or buy** moves when the loss reaches the price.
  Both plan for the last few seconds' mix.
- **ours** is rent or buy over all the mixes that lasted in the last ten minutes, with a price that doubles after a move.

| larkspur | frozen | eager | threshold and dwell | plain rent or buy | ours |
| --- | --- | --- | --- | --- | --- |
| steady | 8.1 / 0 | 8.2 / 947 | 8.1 / 0 | 8.1 / 0 | 8.1 / 0 |
| 10 s bursts | 11.5 / 0 | 10.9 / 1252 | 11.5 / 0 | 11.5 / 0 | 11.5 / 0 |
| period 2 s | 12.0 / 0 | 13.2 / 948 | 12.0 / 0 | 12.0 / 0 | 12.0 / 0 |
| period 20 s | 11.9 / 0 | 230.2 / 1493 | 11.9 / 0 | 11.9 / 0 | 11.9 / 0 |
| period 60 s | 11.8 / 0 | 11.4 / 1509 | 11.8 / 0 | 11.8 / 0 | 11.8 / 0 |
| period 120 s | 11.8 / 0 | 13.2 / 1655 | 11.8 / 0 | 11.2 / 329 | 11.1 / 341 |
| period 300 s | 11.8 / 0 | 11.7 / 1671 | 11.7 / 327 | 11.1 / 329 | 11.1 / 341 |
| flips after each move | 12.5 / 0 | 11.5 / 1049 | 11.6 / 280 | 11.0 / 329 | 11.0 / 341 |
| lasting shift | 12.5 / 0 | 9.7 / 684 | 11.6 / 280 | 11.3 / 329 | 11.3 / 341 |

| generated_40_5000 | frozen | eager | threshold and dwell | plain rent or buy | ours |
| --- | --- | --- | --- | --- | --- |
| steady | 3.3 / 0 | 3.3 / 1083 | 3.3 / 0 | 3.3 / 0 | 3.3 / 0 |
| 10 s bursts | 672.6 / 0 | 491.4 / 3067 | 672.6 / 0 | 591.7 / 1151 | 672.6 / 0 |
| period 2 s | 107.3 / 0 | 69.9 / 1361 | 107.3 / 0 | 81.6 / 49 | 107.3 / 0 |
| period 20 s | 729.6 / 0 | 10.1 / 3173 | 729.6 / 0 | 103.0 / 4285 | 4.0 / 557 |
| period 60 s | 1011.0 / 0 | 1005.9 / 5999 | 1009.2 / 2541 | 1003.5 / 4437 | 4.6 / 720 |
| period 120 s | 1012.9 / 0 | 489.1 / 4090 | 1012.7 / 2249 | 211.2 / 2656 | 5.1 / 575 |
| period 300 s | 1013.5 / 0 | 7.5 / 2595 | 60.9 / 928 | 8.4 / 1211 | 4.5 / 719 |
| flips after each move | 1018.7 / 0 | 6.8 / 3474 | 7991.0 / 3401 | 454.4 / 4206 | 4.8 / 783 |
| lasting shift | 1018.7 / 0 | 3.7 / 1967 | 60.9 / 240 | 3.7 / 257 | 3.6 / 241 |

What this shows:

- On Larkspur, whose mixes are alike, the three cautious rules are close. On the second program each mix overloads the other's
  layout, and planning for both is what matters: under oscillation from 20 s up, ours stays near 5 ms where the others mostly chase.
- Ours is never worse than frozen here. On another program (seed 1000), with an earlier mover, it was up to 0.2 ms worse in four rows.
- Bursts and 2 s flips move nothing, by design, and on the second program they overload it as much as frozen does.
- Against eager, the goal was a tenth of the starts and a better p99. **It is missed** in the rows where ours moves: 12 to 28% of the
  starts on the second program, and 20 to 50% on Larkspur. Staggered moves slow eager down too; before them it made up to 5,194
  starts on Larkspur, and ours 8 to 17% of eager's. Eager's p99 is better in 5 of the 18 rows.

## What went wrong first

- **The price was only start time.** On 6 machines, a move that only refined the layout took a booking from 3 remote calls to 8
  while it lasted. A move is now rehearsed with the real mover, and the layouts on the way are charged for, overload included.
- **Loss never faded**, so any gain was bought in the end. It now fades over two minutes.
- **A 2% threshold** bought 333 starts under steady traffic, and p99 went from 8.1 to 8.2 ms. It is 4%, and balance has a
  gap between what is aimed for (1.10) and what is tolerated (1.17).
- The first regrouping goes by costs measured under a poor layout, and left the busiest machine at 1.34 to 1.72. One more
  follows it without waiting.
- **Starting before stopping was taken to be free**, so every machine started its new modules at once. On 100 real one-core machines,
  where touching a GiB costs about 6 s of CPU, a doubling of load with the same mix was followed by 280 starts, and everything behind the
  keyed shape stalled for 10 s. The likely cause is that the fitted costs change with load. An unchanged mix now needs a 12% gain unless
  machines report imbalance, and only a part of each kind changes at once. This has not been run on those machines again.
- **The search hardly priced change.** It weighed a move against 240 s of saving (3,000 s for the first), and on 60 real nodes restarted
  357 modules to gain 7%. With 40 s and 100 s, mean starts in `BenchmarkSmallFleets` fell from 195 to 168, and after a shift from 50 to 39, for the same
  remote calls. With 15 s and 30 s they fell little more and balance suffered. The short horizon left 3 of 8 overloaded cold starts
  with a poor layout, so an overloaded fleet keeps the long one.
- **The second regrouping** took any 2%. Asking 6% in calls alone left 600 machines at up to 1.24, and one seed then moved them all at full load. It now has
  to pay for itself in 12 s, which passes the small changes of counts and stops the reshuffles.

## Nearly full fleets

Larkspur on 4 machines has 735 MiB spare, and a module of 620. Moves deadlock, since each machine waits for memory that
holds some module's only replica.

| way out of a deadlock | remote calls, from 12 to 14 at first |
| --- | --- |
| lodge a module only on a machine that has finished | stuck at 7.6 |
| lodge unwanted modules anywhere, and put off second replicas | 1.7 to 3.2 after 150 s in 8 seeds, but one more run stuck at 7.3 |
| also stop spare wanted replicas (`patches/placement-thinning.patch`) | freed that run, but was slower: at 30 s, 5 of 8 seeds were at 7 or more, against 1 |
| leave spare memory empty at first, keep the best reachable offer | still stuck at 7.9 in one run, and at 9 for 150 s in another |
| make room for the largest missing module by lodging smaller *wanted* ones (kept) | 1.8 to 2.6 by 90 s in all 8 |

The cause was two large modules that had to swap while small wanted ones split the spare memory. If a rehearsal still sticks,
the place where it stops is itself a legal layout, and is offered.

## Splitting a chatty pair

`placewell apart pricing tariffs` on 60 machines took a booking from 3 remote calls to 7, and simulated p99 from 5.9 to 12.1 ms
(`BenchmarkApart`); undoing it restored both. With 60 real nodes on one host at 1,500 requests/s the counts were the same:
2.98, 7.0, and 3.02 between 20 and 30 s after the undo, with no request left undone. That host was too busy for its latency to
mean anything, and the experiment has not been run on separate machines.
