# Stalled and leaked calls

**Problem.** A module that deadlocked or spun on one machine of three failed a third of its route for good, since the process still answered pings
and a gateway prefers its own machine. Handlers that never returned piled up until a deploy. Before this work,
`TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced` gave up after 60 s in each of its three cases.

## Who decides

| option | |
| --- | --- |
| Callers compare replicas | Not built. A local call has no router, most callers send one replica too few calls to judge it, and a caller cannot tell a hung method from one that waits for it |
| The manager compares reports | Not built. It takes a report's period and a round of orders, and stops with the manager |
| **The process judges itself, and asks up to four other replicas** | Kept. It sees every call. Its remedy is a refusal, which every router already takes elsewhere, those of older nodes too |

## What it counts

No call is listed or timed. Each edge of the call graph already counted calls begun and ended. Now it counts how they end: finished, abandoned
after the context ended, or sent away. A call that gives up at its deadline is no progress, or a deadlock whose calls heed their contexts would seem to heal every 30 s.

Ages come from marks. The watchdog raises an edge's generation and notes how many calls are under way, and a call that ends in a later generation than
it began counts itself off. What is left a timeout later has leaked. One mark at a time finds the first leak at once, and the rest within another timeout.
That kept a stuck process for 13.5 s with a timeout of 4 s, because its handlers were not yet known to have leaked. So all edges are marked again when a diversion begins.

A run is blamed only if it waits for nothing: no local call, remote call, table operation, upload or streamed response. That costs two atomic additions
for each remote call and table operation, and for a local call three loads ([figures](recursion.md#depth)). A census is taken five times a second. For 300 edges it took 114 µs and made 115 KB of garbage
until it kept its maps, and now takes 34 µs and makes none (`BenchmarkTake`).

## Evidence for each remedy

| remedy | evidence |
| --- | --- |
| Say so | Three calls have run for the method's patience, with none finishing; or fewer, for five times as long |
| Divert | That, and at least half of the replicas that answer are not blocked. One finished call ends it |
| Withdraw the process | Three or more calls have wanted a processor at every tick for a patience, and one is that old. The manager grants it for at most a quarter of a module's replicas, or one |
| Replace | Diverted, some have outlasted the route's timeout, and the method has lately finished elsewhere; or 256 have leaked while others finished |
| Refuse outright | 4,096 have leaked in one route. One call passes every 5 s, or a fleet that had filled up would never learn that the cause has gone |

Patience is the longest of 1 s, a thirtieth of the route's timeout, four times the mean, and twice the longest recent wait. A new process borrows the others'.
Within 2 s, nothing tells a deadlock from calls that have all turned slow for the first time, so those are diverted too, until one finishes. They are never
replaced, which is why a replacement waits for the timeout. Letting a probe through would tell sooner, but in a true deadlock each probe is a failed request.

When a dependency that hung everywhere comes back, old calls may stay hung, and the first replica to finish a call would make the others look sick. So after a
shared stall a replica takes calls for one more patience before it may divert.

## Spinning

**Wrong guess:** that refusals would do for calls that spin. Go gives each runnable goroutine 10 ms in turn, and the connection's reader waits behind them all.

| one core, 33 requests/s on the sick machine, timeout 4 s | the last request that failed was sent after | slowest on another route |
| --- | --- | --- |
| refusals only | 5.5 s, until it was replaced | 1.7 s |
| withdrawal, once the other replicas have answered | 2.7 s | 1.7 s |
| **withdrawal at once, with the manager as the guard** | 1.2 s | 1.2 s |

At 333 requests/s the last two gave 3.1 and 2.1 s: the watchdog's own tick then waits behind hundreds of goroutines. Requests of other routes that had already
reached the process took up to 14 s.

If only some calls spin, the rest go on finishing, ever more slowly, and the history would learn to expect that. So this rule uses the age of the oldest call, and the
patience from before the spinning began. With one call in five spinning, the last request that failed was sent after 1.4 s.

## Leaks at full speed

One gateway of three was sent a route in which one handler in five never returned, with the default timeout of 30 s, for 110 s. 32,847 handlers leaked, and the
three processes were replaced in turn. None of 5,520 requests to another route of the same module failed, and the slowest took 28 ms. Before the gateway
limited each route's share, 1,385 of 5,518 failed: calls that are not yet overdue fill a gateway before any is known to have leaked.

## Calls that all fail

A replica that failed every call at once kept its share for ever, since its calls did finish, and quickly. The reasons against judging it from its callers are those above.
So the same detector counts errors, asks the same replicas, and uses the same refusal.

The runtime cannot tell a broken replica's error from the right answer to a bad input, so three rules stand in for that. One success clears a replica. A keyed method needs
four failing keys. And a diversion is a trial: if the others' rate of errors rises by about a third of what was diverted, it is undone. Only up to four replicas are asked, so in
a large fleet a stream of bad inputs that is one replica's only traffic may stay diverted until it ends. Its calls then cost a hop, but they move only once.

**A replica that only waits was taken for an idle one.** [The audit](fault-check.md) released a build that failed every payment, while one machine of three had lost the store. That machine's calls waited,
so they had neither stalled nor failed, and the other two sent it all their payments. Each then hung for 10 s. A replica now says when it has calls under way and none has finished for 0.4 s, and such a replica cannot
start a diversion. It does not end one either, or a slow method's calls would move to and fro. Counting those waits as a stall was the other option, but it would blame a hung module's callers.

## Left as it is

A method that has deadlocked on every replica looks like a hung dependency, and is only reported. Restarting one replica to find out was considered; with
each process seeing only a few others, there is no cheap way to make it exactly one. Background work itself is never judged, since it has no timeout.
