# Keeping calls in their zone

**The problem.** On the rig, with Larkspur on 24 machines in three zones, 80% of the members' packets and bytes crossed zones. The planner only kept a
module's replicas from all being in one zone, so one zone's loss could take half of a kind of machine, or all of it.

Every figure here is from a single run on a shared host, unless it says otherwise.

## Routing

The manager already gives each machine a few [partners](steering.md), so only the pairing changed, and programs built with v0.6.0 gain too. It pairs
inside each zone first. A zone's replicas take up to a *headroom* times their fair share: 2 on an idle fleet, falling to 1.06 as it nears 60% busy. The
zone's last callers send the rest elsewhere.

- *Having routers prefer their own zone* was not built. A router cannot know whether its zone has its share of a shape.
- *Every caller sending a little elsewhere* was not built. Each would need one more link, and shares under 8% are dropped.
- The balancer would undo the headroom, since it evens out a shape's CPU. While every zone is under 60% it now evens out only within each.
- Calls to an isolated module had no planned shares, and so no partners. They have now.

| | before | after |
| --- | --- | --- |
| Rig, 24 machines at 0.05 of peak: bytes that cross | 80% | 42% |
| packets that cross | 80% | 56% |
| Hops and calls without a key that cross, worked out from simulated plans and the real directory, with the least headroom: 12, 24, 60 and 600 machines | | 16.7%, 9.1%, 0.0%, 0.1% |

The goal of 5% is missed on 24 machines. There the ledger's `MaxShare` allows two replicas, so one zone has none of its kind. The rig cannot tell a
keyed call's packets from others, so the last row was not measured on processes. Calls from background work have no partners, and may cross.

## Placement

A layout still names no zone. *Making the zone a part of a machine's class* would triple the kinds, and *planning one zone and copying it* fails for
uneven zones and replica limits. Neither was built. Instead the score charges for counts that do not divide by the zones, and for modules with fewer
replicas than zones. Machines then exchange kinds until each zone has its share.

Simulated Larkspur, three seeds each, with 0.1 for a module that some zone lacks (now 0.3):

| `strayCost` | messages a request on 12, 24, 60 machines | the forecast of the busiest CPU after a loss |
| --- | --- | --- |
| 0, and nothing for such a module | 2.08-2.13, 2.01-2.11, 1.99-2.13 | 0.55-0.81, 0.47-0.52, 0.46-0.51 |
| 3 | 2.33-2.60, 2.05-2.15, 1.99-2.03 | 0.52-0.66, 0.48-0.50, 0.45 |
| **8** | 2.18-2.38, 2.10-2.21, 2.02-2.04 | 0.56-0.58, 0.45-0.48, 0.44-0.45 |
| 20 | 2.30-2.39, 2.13-2.17, 2.02-2.08 | 0.52-0.59, 0.47-0.50, 0.44-0.46 |

The score has since been [weighted by calls](zone-outages.md#calls-that-cross-zones). So it costs a tenth more messages on 12 machines, a twentieth on 24 and nothing on 60. With 1,000 machines and 200 modules the longest step took 2.0 s
with one zone and 1.9 s with three. With 50 zones it took 4.3 s, and the forecast for 1,000 zones took as long, so both have since been bounded.

## What the first rig run showed

- **A rollout paused a move with the ledger in one zone,** which was then cut off, and 168 requests failed for want of a replica. A module with two
  replicas moves by way of one. Such a move now goes on in a rollout, and the planner prefers to leave those modules in place.
- **A version that was placed while a zone was away knew nothing of its machines.** They returned as copies of the busiest kinds, and were then moved.
  It now keeps their places.
- Holding the layout for ten minutes after a loss was tried, and dropped, since it would leave a module on one machine for that long. The survivors
  regroup at once if their layout is uneven and short of CPU, and otherwise by the usual rules. In a simulated loss that failed 27% of requests, in a
  rollout, that began within 5 s. 2% still failed after 15 s, and none after 25, which is the bound in the test. The goal of 15 s is missed there.
  The regrouping at once is superseded: [it failed more requests than it saved](bugs/survivors-regroup-into-an-outage.md).
