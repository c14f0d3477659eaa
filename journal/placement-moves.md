# When and how to move

Figures are from the simulator unless they say otherwise: 60 machines about half busy, a 1 ms round trip, and a queue at
each machine. They rank strategies; they do not predict real latency.

## Six ways to decide

Each ran the same ten minutes of traffic from the same settled layout, with the same mover (`BenchmarkStrategies`). A cell is the
first route's p99 in ms, and module starts. The last rule below was chosen with both programs in view.

- **frozen** only shifts weights. **eager** searches every 2 s, unless it is moving, and takes any gain. **restless** does so
  in mid-move too, and moves half the fleet at once.
- **threshold and dwell** takes a 5% gain that has lasted 20 s. **plain rent or buy** moves when the loss reaches the price.
  Both plan for the last few seconds' mix.
- **ours** is rent or buy over all the mixes that lasted in the last ten minutes, with a price that doubles after a move.

| larkspur | frozen | restless | eager | threshold and dwell | plain rent or buy | ours |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 8.1 / 0 | 8.2 / 1804 | 8.3 / 613 | 8.1 / 0 | 8.1 / 0 | 8.1 / 0 |
| 10 s bursts | 11.5 / 0 | 225.0 / 7870 | 11.2 / 996 | 11.5 / 0 | 11.5 / 0 | 11.5 / 0 |
| period 2 s | 11.9 / 0 | 11.7 / 3097 | 11.9 / 657 | 11.9 / 0 | 11.9 / 0 | 11.9 / 0 |
| period 20 s | 11.9 / 0 | 12.3 / 9801 | 11.1 / 1568 | 11.9 / 0 | 10.8 / 41 | 10.0 / 49 |
| period 60 s | 11.9 / 0 | 11.3 / 6027 | 11.8 / 2232 | 11.9 / 0 | 10.1 / 71 | 10.2 / 49 |
| period 120 s | 12.0 / 0 | 10.4 / 3837 | 11.1 / 1531 | 12.0 / 0 | 10.1 / 71 | 10.1 / 49 |
| period 300 s | 12.0 / 0 | 9.8 / 3007 | 10.3 / 1042 | 12.0 / 0 | 10.1 / 71 | 10.1 / 49 |
| flips after each move | 12.6 / 0 | 11.4 / 4893 | 10.6 / 1280 | 12.6 / 0 | 10.3 / 71 | 9.5 / 49 |
| lasting shift | 12.6 / 0 | 9.5 / 936 | 9.9 / 768 | 12.6 / 0 | 10.2 / 64 | 10.4 / 49 |

| generated_40_5000 | frozen | restless | eager | threshold and dwell | plain rent or buy | ours |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 3.3 / 0 | 3.3 / 2491 | 3.3 / 1135 | 3.3 / 0 | 3.3 / 0 | 3.3 / 0 |
| 10 s bursts | 707.9 / 0 | 723.8 / 18567 | 266.9 / 2422 | 707.9 / 0 | 498.5 / 2214 | 707.9 / 0 |
| period 2 s | 109.2 / 0 | 165.5 / 4219 | 221.0 / 1472 | 109.2 / 0 | 56.4 / 19 | 109.2 / 0 |
| period 20 s | 772.9 / 0 | 643.9 / 23435 | 206.2 / 4007 | 772.9 / 0 | 78.2 / 3317 | 4.8 / 591 |
| period 60 s | 1014.0 / 0 | 613.4 / 11219 | 1005.3 / 5237 | 1009.5 / 2295 | 1006.3 / 4118 | 5.3 / 413 |
| period 120 s | 1017.3 / 0 | 313.6 / 7053 | 1003.8 / 3813 | 1008.3 / 2441 | 175.1 / 2441 | 4.8 / 384 |
| period 300 s | 1019.4 / 0 | 13.0 / 4547 | 9.5 / 2340 | 771.7 / 1050 | 7.4 / 1150 | 4.4 / 430 |
| flips after each move | 1025.7 / 0 | 1004.0 / 12167 | 597.8 / 4368 | 1011.8 / 3933 | 9.7 / 3195 | 4.5 / 548 |
| lasting shift | 1025.7 / 0 | 3.6 / 2704 | 3.6 / 1453 | 110.4 / 264 | 3.5 / 238 | 3.6 / 293 |

What this shows:

- On the second program each mix overloads the other's layout, and planning for both is what matters: under oscillation from 20 s up,
  ours stays near 5 ms where the others mostly chase.
- Ours is never worse than frozen here. On another program (seed 1000), with an earlier mover, it was up to 0.2 ms worse in four rows.
- Bursts and 2 s flips move nothing, by design, and on the second program they overload it as much as frozen does.
- The goal was a tenth of the starts of a planner that re-places on every change, and a better p99. At first only eager was compared, and ours
  made 12 to 50% of its starts. But eager sits out each move, and borrows our pacing, so restless was added. Against restless, ours makes at most a tenth
  of the starts in 17 of 18 rows, and 11% in the other. Against eager it makes 2 to 6% on Larkspur and 8 to 20% on the second program.
- **The p99 goal is missed** in 3 rows against each: restless is up to 0.9 ms better on Larkspur, and eager handles bursts better.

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
- **The 4% threshold ignored nearly free moves.** Larkspur's lasting shift was never followed, though 49 starts gain 3.5% and 2 ms of p99. A gain
  of 2% now counts if it pays within 12 s. That took the second program's p99 under 2 s flips from 109 to 294 ms, by starting modules on
  saturated machines, so it is not done while there are any.

## Moves in an overload

An overload made the loss grow up to 21 times as fast, and set the pace at half the fleet. Both assumed that the layout was the cause. On 160 real machines, with 41% of requests
failing, the planner moved 116 of them for a gain of 7%. Now it predicts how many requests would still fail, and moves only if that halves them.

**Wrong guess:** that the gain in capacity would tell. In the simulator, with 40 machines and a heavier mix at four or five times the load, a layout with twice the capacity raised the failures.
The old layout had probably confined the overload to one route. So the load must also nearly fit the new layout.

| seconds' worth of requests lost in a minute, two seeds | before | now |
| --- | --- | --- |
| three times the load, which the new layout nearly carries | 9.7, 10.2 | 10.1, 10.2 |
| four times | 32.4, 37.3 | 26.4, 25.9 |
| five times | 47.8, 44.5 | 39.5, 38.8 |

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

## The exact rules

These are as of ff403fc.

| Event | Response |
| --- | --- |
| First deploy | Each module is measured alone on an empty machine, on all machines at once. Then they are packed into few shapes with equal counts, in the order given to `Main` |
| First traffic | After 4 to 6 s (12 to 40 s if requests are few) the modules are regrouped, and once more 6 s after that if it pays. A few early requests are forgotten when real traffic comes |
| New version | It starts from the serving version's layout, traffic profile and machine speeds, matched by name. Every module is measured again, mostly where it will stay. The layout is repaired if modules were added or grew |
| Rollout under way | As `freeze`, and a move under way takes nothing more out of routing. Only the first regrouping goes ahead, and the new version learns the traffic from the old |
| The mix of routes changes | Weights shift within seconds. A mix that lasts more than about 15 s is planned for, together with those of the last 10 minutes. So is a shorter burst, once it has failed requests three times |
| A better layout is found | It is adopted if it saves at least 4% of a request's cost (2% if that pays for the move in 12 s and no machine is saturated), once the loss from staying has reached the price of the move. If the mix is unchanged and the machines report balance (within 1.22 times the mean, or 1.12 on a nearly full fleet), it must also cut the cost of remote calls and hops by 15%. Each move doubles that price, which fades over 5 minutes |
| Machines are saturated and requests fail | The loss counts up to 21 times faster, and saturated modules keep their replicas during the move. A fleet that is overloaded evenly stays put |
| A machine slows down | Its shape gets less work within about 10 s. If it runs a keyed or limited module, it swaps places with a faster one once that pays |
| A machine goes silent | It gets no work, and no other machine changes for 30 s, unless a module has lost its last replica. If it returns within 10 minutes it gets its old shape |
| A machine joins | It copies the busiest shape |

A move fails no request. A module starts in its new place first if there is memory, leaves routing only while enough
other replicas serve, and stops 1.5 s after that, when its calls have ended. A tenth of each shape's machines change at
once on a half-busy fleet, and up to a third on an idle one or for a gain above 25%. The first regrouping, and one out of overload, take half of
the fleet at a time. On a nearly full fleet, modules are lodged on other machines meanwhile. The manager logs each decision as `placement`.
