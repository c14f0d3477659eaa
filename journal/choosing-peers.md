# Which peers a machine talks to

## The problem

If each process connected to every other, 600 machines would hold 720,000 connections for each version. Each machine needs a
small subset of each shape. The subsets must load replicas evenly, and a failure must not change many of them.

## Options

These were weighed by arithmetic and by property tests, not by running each on a cluster.

| option | evenness | what one failure changes |
| --- | --- | --- |
| each caller takes its 6 best replicas by rendezvous hash | binomial: 600 callers over 150 replicas give 24 ± 5 callers each, so the busiest of them is about 50% above the mean | only the subsets that held it |
| windows spread evenly over a ring of the ready replicas | exact | ranks shift, so about half of all windows move |
| the same over the *planned* replicas, stepping over those not ready | exact while all are up | only the windows that held it |

The first fails the goal of no machine above 1.25 times the mean. Choosing the less loaded of two does not repair it, because at a
few hundred calls a second most links have nothing in flight to compare.

One refinement was needed. The callers of a shape are not all machines, only those of certain other shapes, which stand at random
places on the ring. So ranks are counted within each home shape, and each such class covers the ring evenly by itself.
`TestWindowsAreSmallAndEven` checks that callers per replica differ by at most one.

## Keyed modules

A caller must reach every owner, so these get no subset. The owner is chosen by rendezvous hash of the key and the machine's
name, so a key stays put through restarts.

Larkspur's hottest key is 6.5% of a module's calls. With 40 owners that is 2.6 times a whole fair share. Callers could be told which
keys are hot by the manager, but that takes seconds and needs keys in reports. Instead each caller counts its own last few hundred
calls in a small table, and spreads a key over its best `n` owners, so that none gets over half a fair share from it. A key must
also be busy in absolute terms (500 calls/s for the fleet, for each owner), or a quiet program with one key would lose its affinity.

## Dials are spaced out

A new version opens about a hundred TLS connections on a core that is serving. They are 15 ms apart, except the first to each
shape, and any for which a call is waiting.
