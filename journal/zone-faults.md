# A zone that is cut off, lossy or back

**The problem.** [The first trials](trial-zones.md) showed that a cut-off zone failed 0.9 to 1.2 s of traffic, that a lossy one raised the p99 by 3.5 to 5.8
times, and that a zone's return raised it by 9 times.

## Cut off

A gateway must tell "my zone is cut off" from "another zone died with both leaders in it". A silent store is no proof, nor is a silent leader. So a node that
meets either asks all the managers, and turns clients away only if most are silent and the store is too. It refuses requests as well as failing its
health check, since a load balancer takes two more seconds. Nodes without a zone do none of this.

## Lossy, drained or back

These are one action with three causes, so one controller (`manager/evacuation`) withholds a part of a zone's work: its weight for calls, its weight
for keys, and that part of its gateways' health checks. The gateways must go too, since a client's lost packet costs 200 ms.

- *The balancer's rule for a lossy machine* sees each report alone, and needs eight losses in it. An evacuated zone would look well at once, and flap.
- *Probes between zones* were not built. Reports, leases and health checks still give each idle node a few dozen packets a second. Fading sums of those, and
  the zone's median, found the loss within 2 s and held it for the whole minute in every run. They let go 30 s after it ended.
- The managers' lead stays in a lossy zone. No request waits for it, and a new leader would have to find the loss again.
- **A wrong guess:** that moving the shards' leads was enough for the store. About one booking in a hundred still took 100 ms longer, which is the wait for a
  lost [receipt](follower-receipts.md). We take the cause to be the follower in the lossy zone, so leaders are now told to commit through the other. The runs
  with loss in the table are from before that.
- If the others have no room, only the leads move. With every core 90% busy the p99 stayed at 6.6 times the steady figure. We prefer that to an overload.

## Results

Single runs on a shared host, none at peak. The rig has Larkspur on 24 machines at 0.035 to 0.05 of peak, on four busy cores or (marked *) eight quiet ones, so
the two columns' latencies compare only roughly. The p99 is a booking's from 30 s on, over the steady figure. No run gave a wrong answer.

| | before | after |
| --- | --- | --- |
| `faults-zones.json`, cut off from the other zones: failures in seconds of traffic, and the last after | 0.89 to 1.18, 5.0 s | 0.44, 1.5 s |
| rig, 2% loss: p99 | 2.70 | 2.03, 1.30* |
| rig, silent: failures, and the last after | 120 requests, 3.1 s | 0.33 s, 3.9 s |
| rig, silent: the p99 just after the return | 7.9 | 3.7, and 0.5* |
| rig, killed: failures, the last after, p99, and the p99 just after the return | not run | 0.11 s, 0.6 s, 1.78, 2.8 |
| the same at 0.1 of peak, with two cores for each zone | not run | 0.04 s, 0.3 s, 1.10, 2.7* |

The run with 0.5* also failed 0.73 s of traffic, through [a paused move](zone-placement.md#what-the-first-rig-run-showed), and had a p99 of 12.7. That came from
seven seconds in which bookings took 2 s, which we could not explain. The host's disk was shared. In two other runs, with other work filling the cores, the
rollout waited for room until after the traffic had ended, and the trial failed for that. The silent zone's 0.33 s and 3.7 are from one of them.

One run of 12 machines had the lossy follower avoided. From 30 s on, 3 of 25 seconds had a p99 over 120 ms, against 4 and 7 of 30 before, which proves no gain.
Its p99 was 13 times the steady figure, through six more unexplained seconds in which most bookings were slow. A killed zone's return is still felt.

The rig used to put machines of every zone on each core, so a returning zone's starts slowed the survivors. A core now holds one zone.

## A killed zone, near the survivors' peak

The rig ran Larkspur on 24 machines of one core each, with `--packet-us 80 --load 0.6 --memory-scale 0.3 --steady 22 --rollout 100 --scenario zone-kill`. The machines were 52 to 57% busy,
and the survivors carried 0.9 of peak. The leading manager's zone was killed 5 s into a rollout, for a minute. ad56123 and e973a07 took turns with three seeds, on a virtual machine that ran
nothing else. That was before [the planner's later fixes](check-zones.md). No promise broke, and every rollout ended.

| | ad56123 | e973a07 | goal |
| --- | --- | --- | --- |
| requests not done, of about 6,000 a second | 416, 248, 462 | 216, 329, 265 | under a second's |
| the last of them, in s after the kill | 0.10, 0.10, 0.11 | 0.08, 0.12, 0.10 | 15 |
| booking p99 from 1 s after the kill, over the steady figure | 4.35, 14.59, 1.52 | 1.48, **3.69**, 1.40 | 1.5, from 30 s on |
| the same as the zone returns | 11.02, 1.91, 1.87 | 1.88, **13.20**, 1.20 | not felt |
| booking p99 through the rollout, ms | 198, 798, 121 | 119, 148, 137 | |
| modules started by moves, at full load | 193, 227, 186 | 40, 204, 5 | none |
| the cores' wait for their host, s | 31, 3, 130 | 2, 115, 141 | |

The ranges overlap, so this proves no gain. The new code's one bad run is the one in which the planner regrouped, which is the lead to follow. The figure from 30 s on was not kept.
