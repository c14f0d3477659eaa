# A new cluster's first traffic

**Problem.** On 600 real machines, a first load of 15% of peak took bookings to seconds and lost 9 requests while the fleet left its [blind layout](placement-cold-start.md).
Figures here are from the simulator, with the costs of those machines (`BenchmarkFirstTraffic`). It lost nothing at 15%, and does not model a host that stalls a machine which touches memory.
So it shows the mechanism, and does not prove the cure.

## Without saved traffic

The first regrouping was always hurried. Half of the fleet started modules beside its requests, and passed through up to 48 shapes, each of which callers had to connect to.
A cell is the seconds' worth of requests lost, and the busiest machine at any time, on 150 machines (seed 2).

| design | 15% | 20% | 30% | 40% |
| --- | --- | --- | --- | --- |
| hurried, as before | 0, 77% | 0, 90% | 0.03, 110% | 0.43, 112% |
| only giving idle gateways their own entries | the same | the same | the same | the same |
| only taking turns out of routing | 0, 67% | 1.22, 184% | 0.13, 156% | 0, 89% |
| both (kept) | 0, 56% | 0, 57% | 0, 66% | 0, 72% |

On 40, 600 and 1,000 machines nothing is lost up to 40% either; on 600 the hurried move lost 0.28 s at 30% and 0.65 s at 40%. About 50 points of the busiest machine are its module starts, when it serves no call. There are about 15 shapes at most.
The price is time: the last start comes after 41 to 62 s instead of 30 to 40 s, and at 40% after 100 to 160 s. So the move is hurried again if requests begin to fail. At 50% there is too little spare CPU for turns,
and 2 to 3.5 s of requests are lost, as before. Fleets of up to 24 machines were left as they were.

**Wrong guesses.**

- Turns that let a module fall to half of its usual floor overloaded it: 2.5 s were lost at 30% on 600 machines.
- The remaining peaks looked like unplanned calls that all went to the cheapest kind. Spreading those changed no figure. The cause was that a gateway whose machine serves nothing borrowed the first shape's entries.
  Those keep most requests at home, so a third of the gateways sent theirs to that shape's last machine. Such gateways now get a first shape with no modules, which older routers follow too.

## With it

`placewell traffic` saves the planner's profile, which is by names and knows no machine. Saved on 20 machines, it let 40 to 1,000 take the whole peak from the first second: 1.6 remote calls, no move, and the busiest machine at 71 to 75%.
With real processes on one host, traffic saved on 28 nodes placed 40 with 1.55 remote calls, no move and no failure.

Two rules of the profile would have thrown it away. A period with four times all the earlier requests starts the history anew, which a larger fleet's first period is. And half a minute of health checks would have become the mix.
So saved traffic counts as 10⁹ requests, and stands until 3,000 real ones have come. Sizes are not saved, since every version measures its own.

## A version's first layout, when something has changed

On 40 real machines the leader was killed while green was measuring its modules, and after the cut a booking's p50 went from 23 to 36 ms. The log held no layout for a version that had none yet, so the next leader took what the machines
had started so far for one. The simulator gave 7 to 8.5 remote calls instead of 1.6. The state now says that there is no layout, and keeps the inherited one.

A run with real processes then showed a second loss: the last version's sizes. Without them noise counted as growth, and full machines each left a module out.

That led to a third. A module that really had grown was dealt with in the same way, and no search followed, since the trimmed layout was legal. With `pricing` 60 MiB larger on 60 machines, a booking made 5 remote calls
and the busiest machine had 1.47 times the mean. With a search it is 3 and 1.10.

## Uneven shapes in a rollout

The planner does not learn during a rollout, which was [thought](steering.md) to leave shapes uneven. With machines whose speeds drift by 2.5% a second, the busiest was at 1.089 times the mean when frozen and 1.082 when not,
on 20 machines, and at 1.094 either way on 200. So the simulator does not support that. Reported CPU includes the throttled start of the next version, which may mislead the balancer; that was not measured.
