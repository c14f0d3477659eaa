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
after 12 s, and make 1.54 remote calls after 17 s. The first seconds cannot be saved: a layout that knows no call graph makes
about 13 remote calls a request. Putting the smallest modules on every machine gave 9 to 14, with more shapes and fewer replicas
of each, and was dropped.

## What is still poor

A first deploy at full load, in the simulator (`BenchmarkColdStart`). "Busiest" is over the mean CPU.

| workload | machines | ready | first remote calls | at 60 s | hops | busiest | at 180 s | busiest | starts after 60 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 12 | 12 s | 12.8 | 1.48 | 0.81 | 1.14 | 1.47 | 1.14 | 0 |
| larkspur | 60 | 9 s | 12.9 | 1.55 | 0.46 | 1.08 | 1.54 | 1.08 | 0 |
| larkspur | 600 | 9 s | 12.9 | 1.61 | 0.40 | 1.11 | 1.61 | 1.11 | 0 |
| generated_10_5000 | 12 | 9 s | 23.4 | 6.07 | 0.59 | 1.08 | 6.08 | 1.08 | 0 |
| generated_20_5001 | 20 | 9 s | 25.4 | 8.07 | 0.69 | 1.08 | 8.07 | 1.08 | 0 |
| generated_30_5002 | 30 | 9 s | 13.1 | 1.18 | 0.80 | 1.15 | 1.19 | 1.14 | 0 |
| generated_45_5003 | 60 | 9 s | 20.4 | 5.27 | 0.58 | 1.24 | 5.12 | 1.11 | 108 |
| generated_70_5004 | 60 | 9 s | 14.1 | 5.23 | 0.51 | 1.13 | 5.22 | 1.15 | 13 |
| generated_100_5005 | 100 | 9 s | 18.2 | 1.31 | 0.81 | 1.31 | 1.31 | 1.11 | 544 |
| generated_150_5006 | 300 | 8 s | 22.4 | 1.48 | 0.79 | 1.18 | 1.48 | 1.17 | 0 |
| generated_200_5007 | 100 | 10 s | 20.4 | 4.72 | 0.67 | 1.32 | 4.68 | 1.09 | 50 |
| generated_200_5008 | 1000 | 9 s | 28.3 | 4.49 | 0.89 | 1.60 | 4.41 | 1.16 | 11157 |

Three of the large programs are still above 1.25 after a minute, and go on moving. At 15% of the load only the largest is, at 4.85 with 74 starts
still to come, and all are within 1.14 after three minutes. Hence the advice to warm a new cluster up.

## Real processes on one host

`cmd/trial`, at a fiftieth of the memory, on a 32-core host that other work kept at a load of 60 to 125:

| workload | machines | remote calls at first | by 30 s | busiest machine | not done |
| --- | --- | --- | --- | --- | --- |
| Larkspur, 1,500 requests/s | 60 | 10.1 | 1.60, and 3.0 a booking | 1.17 to 1.20 | 0 |
| generated, 80 modules (seed 7001), 1,000 requests/s | 20 | 18.3 | 5.7, and the same after a cut | 1.11 to 1.17; 2.17 after a shift, and 1.24 within 40 s | 0 |
| generated, 25 modules (seed 7002), 1,000 requests/s | 12 | 20.6 | 7.7 by 40 s; the simulator gives 7.5 | 1.10 to 1.22 | 108, all in the first 25 s |

The last failed its trial: the gateways shed load while the first layout made 20 remote calls a request on a starved host. In other Larkspur
runs a 10 s burst started no module on 60 machines, and 16 on 12 machines, before the threshold was raised to 4%.
