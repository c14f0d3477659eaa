# Zones, spares and healing: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## Losing a zone

No operator has to act. Your load balancer must check each gateway's health.

| The zone | What happens |
| --- | --- |
| Dies, or falls silent. | Calls leave it within a second, and the groups that it led elect other leaders. The requests that were running there fail. A rollout goes on once the zone's leases have ended. |
| Is cut off from the others, but not from clients. | Its gateways refuse requests and fail their health checks after about 2 s, once the other zones' nodes, most managers and the store are all silent. |
| Loses packets. | The shards' leads leave it within seconds, and writes are confirmed through other zones. If two other zones have room for its work, its gateways fail their health checks, and calls and keys leave it too. The notice is `zone_lossy`. This ends within about a minute of the loss. |
| Returns, or is new. | Once its modules have started, it takes up its work over 20 s. Its gateways pass their health checks one after another. |

Work goes back to a lossy or returning zone at once if the others run out of CPU, or fewer than two others are up. A gateway of such a zone still
serves the requests that reach it.

While the other zones have the CPU for the load, they move no module in the first 10 minutes of a loss, nor in the 30 s after the zone has taken up its work again.
They give up a regrouping that was under way, and a module with two replicas may have one meanwhile. There are two exceptions:

- A module that ran only in the lost zone starts elsewhere.
- If some group is out of CPU and another layout would cure that, the others regroup, in a rollout too. That takes about 15 s if over 5% of requests fail. Otherwise the machines take turns.

A zone that returns within 10 minutes runs the groups that it had. Later, or with new machines, it runs copies of the other zones' groups.

## What the runtime does

The leading manager does all of this. The delay is the managers' `--heal-after`, which is 3 minutes by default. A new leader starts it again.

| Event | Response |
| --- | --- |
| A member answers neither its group's leader nor the leading manager for the delay. | A spare takes its seat and copies the state. The spare is from the zone, and then the host, with the fewest other members. |
| A member's disk stalls or fails for the delay. | The same. The server does not become a spare while its disk fails. |
| A member keeps crashing before it has caught up. | The same, once its silences add up to the delay. |
| A member answers, but gets no further in catching up for the delay, or for 15 s if that is longer. | It counts as silent from then on. It may lack room for a copy, or hold another group's state. |
| A zone with several members has no server or node that answers. | Its members are replaced from other zones after three times the delay. When any machine of the zone returns, the others get the whole delay again. |
| One zone's loss would stop a group, and three zones are up. | A follower's seat moves to a spare in another zone, once the group has been whole and the spare up for the delay. This restores the layout when a lost zone returns. |
| A replaced server returns, or was replaced while it ran. | Once its group is whole without it, it sets its state aside and becomes a spare. This includes a server that you replaced with `placewell replace`. |

A dead member is replaced only while fewer than two groups are receiving a copy, and a live one is moved only while none is. The managers' group
goes first. A group serves throughout.

To keep a member in its seat through longer maintenance, raise `--heal-after` or stop the spares.

## What needs an operator

- **A lost majority.** Healing needs a leading manager and a group with a leader and a majority, whose disks may be full. It never founds a group. See recovery.
- **A member that answers but is unhealthy**, such as one that is slow or whose disk is full. Stop it, or run `placewell replace`.
- **PostgreSQL shards and groups of one.** Their servers are named in notices, and are not replaced.
- **An upgrade.** Nothing is replaced or set aside while a member that answers runs v0.8.0. Upgrade the spares too: one of v0.8.0 shows as `unused`, and `replace` refuses it.
- **Snapshots of a whole former group.** Do not start them together. They become spares as soon as they reach the leading manager, or it reaches them.
  Until then they can elect a leader of their own, though a shard's serves nothing.
- **New spares.** Each death uses one up.

Where three zones are up, `bootstrap`, `shard add` and `shard form` refuse a group that one zone's loss would stop, and `replace` refuses to make a
group more exposed than it is. A server with no `--zone` counts as sharing a zone with no other.
