# The planner through a zone's outage

**The problem.** Near the survivors' peak, [one rig run in three](zone-faults.md#a-killed-zone-near-the-survivors-peak) had a p99 of 3.7 times the steady figure, and 13 times at
the return. The planner had regrouped in it. On 36 real machines it also regrouped, 2 s after a returning zone had taken up its work.

Unless they say otherwise, the figures are from simulated Larkspur in three equal zones that are 53% busy, with dear packets. The zone that the fleet can least spare is lost for 100 s, and
its machines return a quarter of a second apart.

## Not moving

**A wrong guess** was that the survivors' own moves were the trouble. Holding the layout while a zone is lost changed nothing on 30 machines or more. The moves came at the return.

| Cause | Rule | Module starts after the return, before and after |
| --- | --- | --- |
| With some of the zone back, the planner fitted the layout to that partial fleet. A machine that came early also lost its modules with a `MaxShare` for good. | When one machine returns, the others are expected again. | On 30, 60 and 201 machines, four seeds each: 8 to 290 in all twelve runs; then none in ten, and 41 and 44 in the others |
| After 10 minutes the places were forgotten, and each newcomer copied the busiest kind. The zones then exchanged machines. | A newcomer takes the kind that its zone most lacks. Zones exchange nothing while machines arrive. | After 800 s, on 60 and 201 machines, three seeds each: 264 to 1,242; then none |
| A version that was measuring its modules when the zone died kept no places for it. | It keeps them. | A test only |
| A version that was placed during the loss evened out the two other zones, and the return undid that. | Survivors exchange no kinds. | 39 on 156 real machines; then a test only |
| The first second of a cold zone's CPU passed for a steady figure. | The layout is held for 30 s more. | Seen on real machines only |

Remembering places for a day was not built. It needs each machine's zone and absence in the log, and does nothing for machines that come back under new names.
After 10 minutes, fleets of 24 and 30 machines still regroup in most runs, on 24 to give the ledger a second replica.

A rig run then failed 10 s of traffic. A regrouping had begun 5 s before the zone and the leading manager died, and one survivor stayed saturated until the zone returned.
Its logs were not kept, so these causes come from reading, and each was reproduced in simulation:

- A new leader carried on with a move on all machines at once, though a rollout had paused it. The log now says that the machines take turns, and a zone's loss ends such a move.
- In a rollout, nothing corrected the costs by which routing divides work between kinds. The survivors' CPU now does. A ledger's last machine that was a third slower went from 110-140% of its CPU to 93-110% in nine seeds.
- Under 5% of failures counted as none, so a saturated kind could stay so. It may now regroup by turns, if that relieves it by 8%. Eight of twelve seeds did, and ended at 78 to 84%. The other four stayed at 92 to 101%.

Routing also counted a withheld zone's idle machines as capacity and as gateways. It now leaves them out.

## Moving, when that is needed

Ten seeds lost all but two replicas of a busy module, on 24 machines in a rollout. Each row adds one rule.

| | The last second with failures |
| --- | --- |
| Before | 9 to 17, and over 32 twice |
| A regrouping may replace a repair, and earns its price five times as fast | 9 to 15 |
| A hurried machine makes room while its first modules start | 8 to 13 |

Deleting the rule that saturated modules keep their replicas would save 40 lines. It failed 9% more requests over these seeds, so the rule stays.

The move itself fails up to half of the requests for about 6 s, which is the time to stop a module and start another. So in the first 10 s of a loss, whose own
failures look like an overload, the model must agree that CPU is short.

## The forecast

It gave the survivors' gateways only their old share of the requests, so the remote calls that a loss adds never counted. Mending that brought it within 0.02 of the busiest survivor's CPU, in twelve
runs on 12 and 24 machines. It had been up to 0.16 too low. It also ignored the layouts on the way to a repair. Of 48 fleets of six machines, 24 were told "survives" without those, and two of them failed requests.
Now 14 are, and none does.

## Calls that cross zones

The score charged alike for each machine beyond its zone's share. It now also charges for the calls to such a machine. These are 16 fresh seeds on 24 machines, as the median and the worst:

| Cost of a machine, and of a call | Calls without a key that cross, % | Forecast of the busiest CPU, % | CPU for a request, µs |
| --- | --- | --- | --- |
| 8, 0 | 8.7, 11.2 | 85, 103 | 1,670, 1,729 |
| 4, 6 | 4.9, 10.0 | 85, 90 | 1,691, 1,725 |
| 4, 6, and a charge for each kind's CPU after a loss | 5.0, 8.3 | 86, 89 | 1,669, 1,734 |
| **4, 12** | 4.6, 5.7 | 84, 91 | 1,703, 1,814 |
| 2, 20 | 4.7, 6.5 | 84, 93 | 1,703, 1,857 |

The floor is about 4%, since the ledger may have only two replicas there, and gets an eighth of those calls. With no cost for a machine, fewer fleets of twelve survived when packets were cheap.

## A lossy zone's idle machines

On the rig, an evacuated zone's loss still showed: the p99 was 1.7 times the steady figure, and fell to 1.1 times when the loss ended, with the zone still withheld.
A router whose partner is backed up turns to its least busy peer, and the evacuated ones are idle. They are now left out of the others' peers until their zone begins its way back.

## Where it stands

The rig had 24 one-core machines that were about half busy, on a virtual machine that ran nothing else, though its host was shared. The leading manager's zone was struck. Each cell has
one run before and one after the fixes that followed the collapse above, with the same seed. The later build also has other work on rollouts and on a request's CPU, so the gain is not these fixes' alone.

    bench/rig/rig workloads/larkspur.json --machines 24 --packet-us 80 --load 0.6 --memory-scale 0.3 \
        --ramp 20:0.2,8:0.5 --steady 20 --rollout 95 --scenario zone-kill --seed 1

| | killed (seed 1) | cut off (2) | loses 2% (3) | goal |
| --- | --- | --- | --- | --- |
| failures, in seconds of traffic | 10.4, then 0.05 | 0.08, 0.09 | 0, 0 | 1 |
| the last of them, s | 65, 0.1 | 1.6, 2.8 | | 15 |
| booking p99 from 30 s on, over the steady figure | none, 1.27 | 2.15, 1.42 | 1.70, 1.2* | 1.5 |
| the same over the 30 s after the return, later build only | 1.81 | 1.87 | 1.1* | not felt |
| command to cut, s | 102, 45 | 58, 65 | 35, 41 | |

*Over the 48 ms of the ten seconds before. The report's steady figure was 390 ms, from earlier seconds that we did not look at.

The later runs broke no promise and moved no module from 20 s before the fault. None had a regrouping under way, so the collapse's own case was tried again only in simulation.

**The return is still felt.** The p99 was up to twice that of the loss for 3 to 6 s, and 2.5 times in one second. That began 10 s after the return in both runs, although their ramps began 4 s apart.
So we suspect the store's replica, which took 30 s to catch up and shares its leader's cores on the rig. That is not shown. On 36 real machines with nine store hosts, one killed zone had 0.89 times
the steady p99 from 30 s on, and 0.90 through its return. Those hosts' steady seconds ranged from 48 to 116 ms.

The lossy zone kept its work for 11 s, against 3 s in the earlier run. The mean CPU was 59% just then, so the others seemed to lack room. They were about 72% busy once they had its work.
