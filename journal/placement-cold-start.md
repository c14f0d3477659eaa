# Placing a program that has never run

## Sizes

A module of unknown size may fill a machine, so each is started alone on an empty one, on all machines at once. In the
simulator Larkspur is ready in 9 s on 60 machines, 12 s on 12 and 23 s on 4. With real nodes on one host it took 9 to 10 s.

A new version at first did the same, and so started most modules twice. It now measures each module on a machine that will
keep it, beside others, if four times its old size is free. On 60 machines that is 975 starts for 975 replicas; on 12, 224 for 176.

## The collapse on real machines

On 20 one-core machines, Larkspur at half load from the first second left 65% of requests undone for 90 s. The simulator had not
shown it, because it had no failures and calls a third as dear. Reading the plan and the code gave these causes:

1. The first layout was annealed with no traffic, to give every module two replicas. Nothing else had a cost, so the counts
   wandered: 14 machines for the leftovers and 2 for each of the rest. It is now the fewest shapes with equal counts.
2. Requests that die early hide their later calls. Periods with failures now count for little, and what was seen is scaled
   up, at most to the next whole number of calls.
3. The cost of a call was fitted to predicted traffic, which overload makes wrong. It is now fitted to counted calls.
4. Regrouping waited 30 s for any silent machine, and saturated machines may look silent. This one is a guess at what kept
   the run from recovering; it was not confirmed.
5. A move could take replicas from a saturated module. It no longer does while any other step is possible.

The simulator now sheds load and hides calls. With calls at 330 µs, the same 20 machines fail about 70% of requests at first, none
after 12 s, and make 1.54 remote calls after 17 s. That first layout made
about 13 remote calls a request. Putting the smallest modules on every machine gave 9 to 14, with more shapes and fewer replicas
of each, and was dropped.

## A better blind layout

I had accepted 13 remote calls as the price of knowing no call graph. But one thing is known: the order in which the program lists
its modules. Four designs ran on 4 Larkspur fleets and 12 generated ones, at half load with calls at 220 µs
(`patches/placement-first-layout.patch`). "Lost" is the seconds' worth of requests shed in the first minute. Figures are means.

| first layout | remote calls at first | lost | at 60 s | starts |
| --- | --- | --- | --- | --- |
| largest first, spare memory filled | 17.4 | 3.7 | 2.67 | 259 |
| spare memory left empty, for the regrouping | 21.1 | 3.9 | 2.61 | 284 |
| regroup 80% of the fleet at once | 17.4 | 4.2 | 2.61 | 256 |
| regroup after one period, not two | 17.4 | 2.7 | 2.69 | 250 |
| in the program's order (kept) | 13.1 | 2.0 | 2.67 | 211 |

Larkspur went from 12.9 to 7.2, and lost nothing. Both it and the generator list related modules together, as people tend to. With
the lists shuffled (`BenchmarkSmallFleets -shuffle`) the mean is 17.3, so the guess costs nothing when it is wrong.

Regrouping after one period, when machines were saturated, was kept for a while. It lost less (1.5 against 1.7), but failing requests
hid so much of the graph that 150 modules got 3.1 remote calls and had to be moved all over again. It was taken out.

## "A call costs 5000 µs"

That was logged on real machines at 10% load, where the truth was 300 to 400. The simulator showed it once it had idle CPU, dear
starts (6 s a GiB) and a trickle of 2 requests a second before the traffic (`BenchmarkRamp`). The trickle was charged with the whole fleet's
idle CPU, the modules' corrections then chased that error, and 600 machines regrouped six times, the last with 7% of requests failing.

- Idle CPU is now measured while there is no traffic, and each period counts by its number of calls.
- A report counts only if all of it came after the last move.
- The modules' corrections no longer feed back into the cost of a call. A real trial had logged 28 µs, probably for that reason.
- A trickle is not planned for until 40 s have passed, and is forgotten when real traffic comes.

On four seeds the estimate is now 340 to 450 µs, and nothing starts as the load goes from 10% to 100%.

## Programs that just fit

A module as large as its machine, and nine modules that fill three machines exactly, were both refused: "holds 64.0 MiB, but no machine
gives more than 64.0 MiB". The first module in each process measured 40 to 100 KiB too large, and later ones mostly 0 or 1. I put
about 45 of that down to `runtime/metrics` building its tables after the first reading, and now read once beforehand. The planner takes the
least of sizes that differ by noise, and forgives a little more only when that makes the program fit. When first-fit fails, a
backtracking packer follows. `workloads/exact-fit.json` passes at memory scales of 1, 0.05 and 0.01. A first cap on what is forgiven, a twentieth of a
machine, failed it at 0.05: the noise does not shrink with the scale.

## What is still poor

A first deploy at full load, in the simulator (`BenchmarkColdStart`). "Busiest" is over the mean CPU.

| workload | machines | ready | first remote calls | at 60 s | hops | busiest | at 180 s | busiest | starts after 60 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 12 | 15 s | 7.2 | 1.45 | 0.62 | 1.24 | 1.45 | 1.25 | 0 |
| larkspur | 60 | 10 s | 7.2 | 1.57 | 0.47 | 1.08 | 1.56 | 1.09 | 0 |
| larkspur | 600 | 10 s | 7.2 | 1.77 | 0.50 | 1.12 | 1.77 | 1.12 | 0 |
| generated_10_5000 | 12 | 10 s | 7.4 | 5.99 | 0.65 | 1.21 | 5.99 | 1.21 | 0 |
| generated_20_5001 | 20 | 10 s | 15.5 | 6.45 | 0.67 | 1.22 | 6.44 | 1.23 | 0 |
| generated_30_5002 | 30 | 10 s | 10.5 | 1.18 | 0.79 | 1.18 | 1.18 | 1.18 | 0 |
| generated_45_5003 | 60 | 10 s | 29.2 | 5.23 | 0.61 | 1.20 | 5.23 | 1.21 | 0 |
| generated_70_5004 | 60 | 10 s | 8.7 | 5.24 | 0.46 | 1.12 | 5.24 | 1.14 | 0 |
| generated_100_5005 | 100 | 10 s | 19.9 | 1.43 | 0.80 | 1.15 | 1.44 | 1.20 | 0 |
| generated_150_5006 | 300 | 10 s | 23.9 | 1.60 | 0.79 | 1.19 | 1.59 | 1.18 | 0 |
| generated_200_5007 | 100 | 10 s | 20.4 | 4.70 | 0.61 | 1.06 | 4.67 | 1.05 | 0 |
| generated_200_5008 | 1000 | 10 s | 31.5 | 4.35 | 0.91 | 1.53 | 4.37 | 1.16 | 2974 |

Three of the large programs used to be above 1.25 after a minute. One was moving a tenth of its machines at a time for a gain of 126%; a large
gain now moves a third. The largest still is: it sheds most requests for 25 s and needs three regroupings, since each sees more of the
graph. Generated programs still shed some requests at first. Hence the advice to warm a new cluster up.

## Real processes on one host

`cmd/trial`, at a fiftieth of the memory, on a 32-core host that other work kept at a load of 60 to 125:

| workload | machines | remote calls at first | by 30 s | busiest machine | not done |
| --- | --- | --- | --- | --- | --- |
| Larkspur, 1,500 requests/s | 60 | 10.1 | 1.60, and 3.0 a booking | 1.17 to 1.20 | 0 |
| generated, 80 modules (seed 7001), 1,000 requests/s | 20 | 18.3 | 5.7, and the same after a cut | 1.11 to 1.17; 2.17 after a shift, and 1.24 within 40 s | 0 |
| generated, 25 modules (seed 7002), 1,000 requests/s | 12 | 20.6 | 7.7 by 40 s; the simulator gives 7.5 | 1.10 to 1.22 | 108, all in the first 25 s |

The last failed its trial: the gateways shed load while the first layout made 20 remote calls a request on a starved host. In other Larkspur
runs a 10 s burst started no module on 60 machines, and 16 on 12 machines, before the threshold was raised to 4%.

Again with the new first layout, at a host load of 25 to 70:

| workload | machines | remote calls at first | by 20 s | busiest machine, over 30 s | not done |
| --- | --- | --- | --- | --- | --- |
| Larkspur, 1,500 requests/s | 60 | 5.0 | 1.58, and 3.0 a booking; the same through a cut | 1.15 to 1.20; 1.33 while a version starts; 1.21 to 1.26 after a shift | 0 |
| generated, 25 modules (seed 7002), 1,000 requests/s | 12 | not recorded | not recorded; 8.3 at the end, on its second mix | not recorded | 0 |

The second is the trial that had failed, at half the length. The host was less busy and the gateway had learned to queue, so the layout may not deserve the credit.

Some twenty more trials used awkward files: 1 to 12 machines, 200 modules, 20 isolated modules, modules of no size, a 50 s start, a 40 s wait, 2,000 parallel calls,
8 MiB replies, and three rollouts in the first second. Only the two exact fits failed. A rollout in the first seconds froze the blind layout for
as long as rollouts followed each other, 40 s in one trial, so the first regrouping now goes ahead.
