# Finding overlapping shapes

All figures here come from the simulator in `internal/manager/planner/simulate`, on a busy 32-core AMD EPYC host, unless they
say otherwise. It follows real plans with costs of its own, which differ from the planner's on purpose.

## The problem

A module may be in many shapes, so this is not graph partitioning. The cost of a layout depends on how calls are routed
through it, its hops depend on the count of each shape, and the counts depend on the load, which depends on the routing.

## What was built

- A layout is a few *kinds* of machine with counts, so nothing in the search grows with the fleet.
- Each route's call graph is a DAG of (route, method). One pass from callees to callers finds every remote call's best
  target, and one pass back gives the load. Most candidates are rejected after the first pass.
- Annealing moves *bundles*: a method's module with what it goes on to call. Counts are part of the state. A candidate
  that fails only on balance is recounted and tried again.
- Weights are found afterwards, by Frank-Wolfe rounds that put a price on busy kinds' CPU.

## Heat did not matter; moves and restarts did

Mean score of 8 seeds (lower is better), at equal effort:

| heats, final heat | Larkspur 8 | Larkspur 60 | 60 modules | 200 modules, 1,000 machines |
| --- | --- | --- | --- | --- |
| 0.4 0.15 0.05, 0.001 | 5.25 | 2.83 | 4.24 | 4.11 |
| 1.5 0.5 0.1, 0.01 | 4.44 | 2.84 | 4.47 | 4.12 |
| one run at 1, 0.01 | 4.68 | 2.85 | 4.43 | 4.27 |
| 0.1 0.1, 0.005 | 5.28 | 2.84 | 4.34 | 4.09 |

Only the nearly full fleet cared. I expected small instances to be the easy ones, and was wrong. Against a solver that
tries every layout (`BenchmarkOptimum`: 6 to 9 modules on 3 to 5 machines):

| search | optimal | within 5% | worst |
| --- | --- | --- | --- |
| bundles, three runs | 48 of 60 | 53 | +46.9% |
| with exchanges between full machines, and 24 short runs up to heat 20 | 57 | 58 | +26.2% |
| with a least effort of about 0.3 s (kept) | 59 | 59 | +7.3% |
| the same, on fresh seeds from 6000 | 59 | 59 | +21.9% |

That missed the goal of 5% on about one small instance in 60. I then wrote a last step that tries every two sets of modules on each
pair of machines (`patches/placement-polish.patch`). By then small fleets had been given slack in their balance (below), and the misses had
gone without it: of 480 instances 476 were optimal and the worst was 3.2% off, against 479 and 0.3% with it. It was left out. So
the goal is met partly because the score changed: the misses were probably layouts that only exact balance told apart.

## Slack on small fleets

A real trial of Larkspur on 12 machines ended at 3.8 remote calls a booking, after a second regrouping that restarted 60 modules. There one
machine is 8% of the fleet, and the planner would pay about 0.7 remote calls a request to bring the busiest from 1.2 times the mean to
1.1. The bounds now rise by 1.5/machines − 0.025, at most 0.2. Means over 16 fleets of 6 to 60 machines (`BenchmarkSmallFleets`):

| | remote calls at 60 s | busiest | starts | 60 s after a shift | busiest |
| --- | --- | --- | --- | --- | --- |
| one bound for all | 2.98 | 1.23 | 234 | 2.39 | 1.12 |
| with slack (kept) | 2.64 | 1.18 | 215 | 2.15 | 1.20 |

## Against disjoint groups

The same annealer, allowed each module in one kind only, ran 24 times as long (`BenchmarkDisjoint`, seeds from 5000).
It is our own search, not a proof. For Larkspur it finds about 2.5 remote calls with hops and balance counted; an
earlier search that ignored both found 2.40.

| workload | machines | score | remote calls | hops | disjoint: score | remote calls | hops |
| --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 12 | 3.13 | 1.49 | 0.57 | 4.82 | 2.44 | 0.59 |
| larkspur | 60 | 3.27 | 1.62 | 0.39 | 4.64 | 2.46 | 0.56 |
| larkspur | 600 | 3.54 | 1.65 | 0.37 | 4.95 | 2.53 | 0.55 |
| generated_10_5000 | 12 | 11.76 | 6.07 | 0.59 | 19.05 | 10.78 | 0.58 |
| generated_20_5001 | 20 | 13.45 | 8.07 | 0.69 | 16.76 | 10.28 | 0.70 |
| generated_30_5002 | 30 | 2.77 | 1.17 | 0.79 | 6.75 | 3.91 | 0.47 |
| generated_45_5003 | 60 | 8.90 | 5.07 | 0.60 | 14.79 | 8.71 | 0.62 |
| generated_70_5004 | 60 | 9.99 | 5.23 | 0.48 | 11.81 | 6.15 | 0.54 |
| generated_100_5005 | 100 | 4.02 | 1.36 | 0.80 | 8.67 | 3.97 | 0.65 |
| generated_150_5006 | 300 | 3.88 | 1.77 | 0.76 | 9.38 | 5.30 | 0.68 |
| generated_200_5007 | 100 | 12.98 | 4.69 | 0.72 | 15.55 | 6.35 | 0.67 |
| generated_200_5008 | 1000 | 9.19 | 4.46 | 0.76 | 16.33 | 8.82 | 0.82 |

## Bursts

With balance judged on the usual mix only, a 10 s burst of invoices put Larkspur's busiest machine at 3.6 times the mean
on 60 machines and 3.9 on 600, because `documents` had few replicas and a burst must move nothing. A small charge for
shapes that a burst on *any* route would swamp brought both to about 2.5, for 0.04 more remote calls on 600 machines.
The replica limit of `ledger` probably keeps it from going much lower.

## Weights that swamped a small shape

With 200 modules on 1,000 machines the busiest machine flickered between 1.15 and 1.8 times the mean while no shape changed, and
stood at 20 under overload. I blamed a call graph learned from failing requests. The cause was the averaging: its last step moves
1.6% of a large kind's traffic, which is many times the load of a kind with one machine. A step is now cut short where it would
make a new peak, and the same run stays between 1.08 and 1.11.

## Balance can cost calls

On one generated program of 40 modules the cheapest layout made 3.5 remote calls with its busiest machine at 2.2 times the
mean, and the chosen one 6.2 at 1.34. That looked like a bug: waste raises the mean, which flatters the ratio. It was not.
The busiest machine's absolute load fell by 23%, and the machines left saturation.

## The exact rules

These are as of ff403fc.

The planner minimises, for a mean request:

- the CPU of remote calls and of gateway hops to another machine;
- their time on the critical path, weighted by the square root of each route's share, so that a rare route is not starved;
- the further calls that routing needs to even the shapes out when the fleet is full, and half to four fifths of the CPU by which the busiest still exceeds the mean;
- CPU above 1.5 times the mean under a burst on any one route;
- small charges for each shape, keyed owner and isolated process, and a large one for a module with one replica.

The cost of a remote call, and CPU that samples miss, are fitted to what the machines report, less what they use when idle.
The fit compares means over about 12 s, so a load that comes in pulses does not skew it. Reports from during a move or a rollout are left out.
Other work is counted, and priced in remote calls:

| Work | Remote calls |
| --- | --- |
| HTTP at the gateway | 0.9, and 1 more with an idempotency key |
| From the gateway to a process | 0.25 on its own machine, and 1 on another |
| An operation on a table | 0.4 |

A search holds up that version's repairs, but never a lease, for as long as it runs. The first for real traffic takes three times as long as others, unless a fleet of over 24 machines is overloaded.
