# No needless hop

**Problem.** A request that reaches a machine without its route's module makes a hop. HAProxy could avoid that, but only if someone listed each route and machine by hand.
And a route that calls a keyed module, as Larkspur's `track` does, made a hop and then a remote call, where one round trip would do.

## Keeping HAProxy to the plan

| Option | Verdict |
| --- | --- |
| Generate the file once, with a health check and an agent check for each route and gateway, as v0.6.0's example had | By arithmetic, each gateway would get 12 more connections a second from each proxy, about 2.5% of its packets at peak. Not built |
| Add and delete servers through HAProxy's socket | Routes come and go too, so a reload is needed anyway. Not built |
| The leader works out the weights. A command sets them through the socket, and reloads only for other machines or routes (**kept**) | One health check for each gateway, which the routes' backends track |

The command keeps no state. Each second it compares what HAProxy reports with what the leader wants, so either may restart. A route's backend uses round robin. Tracked
servers cannot be marked down by a failed connect, and the fewest connections would then draw every retry to a dead one.

Neither Debian nor conda-forge has Envoy, so it could not be tested and is not supported.

## Entering at a key's owner

`KeyParam` already sent a request to its key's owner, but only in the route's own module. `KeyParamOf` names another module's method. The planner's model and the
router share one rule: the request goes to the owner only while every owner also runs the route's module. The search found such layouts for Larkspur on 6, 20 and 60 simulated machines, with no new kind of move.

Our first design sent every such request to its owner. Arithmetic ruled that out before it ran. Larkspur's hottest key has 6.5% of the bookings, which is 3,250 a second on 600 machines,
and it gets three owners, since a call is cheap. A whole booking is not. The router's usual count of hot keys sees only shares above 1.3%, which among 200 owners is too late. So a key
that comes again within two requests for each owner goes to a partner instead. A key with share p then sends its owner about p·exp(-2pn) of the route, at most 0.18 of an owner's share.

A request also stays on a machine that has any owner, since the hop would cost no less than the call. So behind a proxy that follows the plan, the hint changes only the layout.

## Measured

    bench/rig/rig workloads/larkspur.json --machines 12 --share 4 --load 0.25 --memory-scale 0.05 --steady 30 --rollout 0 [--haproxy plain|plan]

One or two runs each, at 1,251 requests/s on three cores of a busy, shared host. No request failed. Each run found its own layout, and we do not know how much that alone moves the figures.

| Clients | `KeyParamOf` | Packets a request | `book`: hops, remote calls | `track`: hops, remote calls |
| --- | --- | --- | --- | --- |
| Pick at random | No | 13.98, 13.44 | 0.83, 3.16 | 0.51, 0.98 |
| Pick at random | Yes | 12.76, 12.75 | 0.83, 2.08 | 0.84, 0.09 |
| Behind the shipped file alone | No | 14.31 | | |
| Behind `placewell haproxy` | No | 11.74 | 0.04, 3.78 | 0.01, 0.49 |
| Behind `placewell haproxy` | Yes | 11.2 | 0.03, 3.10 | 0.00, 0.49 |

**These runs show no clear gain in CPU.** Other work shared the cores, and only four runs have the machines' own CPU time. In the first four rows it was 1,444, 1,421, 1,205 and 1,412 µs a request.
The third was starved, with a median of 383 ms, and a backlog makes batches larger. Neither change has been run on real machines, where the gateways' connections to every owner also grow with the square of the fleet.
