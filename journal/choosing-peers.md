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

This was not enough on 600 machines. [real-machines.md](real-machines.md) has what was changed.

## When to dial them

At first every router dialled all its peers as soon as it had them, 15 ms apart. 300 machines on one host then
[failed](manager-at-scale.md#300-whole-machines-on-one-host) in their first regrouping. The suspects were handshakes, forced collections and the fan-out of orders.

    perf record -e cpu-clock -c 2000000 -g -- trial workloads/larkspur.json --machines 100 --rate 30 --memory-scale 0.005 --time-scale 0.2

Of 213 core-seconds, TLS handshakes took 34%, and opening sockets 4% more. All garbage collection took 10%, CBOR 4%, binaries 4% and module
starts 2%. A first profile at 49 Hz caught only a sixth of the CPU time, and was thrown away.

The first guess was that routers dial shapes to which the plan sends nothing, so they dialled one spare in each of those, and all of the rest
([patch](patches/dial-planned-shapes.patch)). Handshakes stayed at 33%. Logging every dial and update showed why. One regrouping was 67 updates in about 7 s, with up to 28
shapes at once, most of them of 1 to 5 machines and gone in seconds. A window of 6 covers such a shape whole, so nearly everyone dialled nearly everyone.
56% of the dials were to a peer that the same router had dialled before. And each update began its own 15 ms series, so the spacing bounded nothing.

Now a router dials at once only enough to reach every module. Each call that leaves the machine opens one more link of its shape, so dials follow traffic. Whatever else the plan
will use is dialled once routes and peers have stood for 1 s, which for green is normally long before its cut. A dropped peer's connection is kept for 10 s, and all dials but the first kind share one line.

| dials between machines, 100 machines, one run each | regrouping | starting green | whole run |
| --- | --- | --- | --- |
| everything at once | 14,400 | 19,100 | 80,800 |
| planned shapes, and a spare in the others | 15,800 | 15,300 | cut short |
| by need, then once settled | 3,400 | 7,700 | 36,900 |

In one run between the last two, kept links went on dialling processes that had exited, 8,400 times; now they end with their connection. That run and the old code, side by side,
cost the machines 77 and 96 ms of CPU for each request, idle time included. So halving the dials took off only a fifth.

The price is that a call may meet a handshake when its only peer fails, and that for a second or so after a change callers may disagree about a key's owner. At
full traffic, calls will open most of what a regrouping's plans name, so that column's saving will be smaller; this was not measured. Every process still dials every owner of
a keyed module, and the first layout put Larkspur's on a sixth to a half of the machines. That is the part that grows with the square of the fleet.

## The crowd at an owner

On 600 machines, requests failed some 30 s into each rollout, on the machines that own keys. Reading the code for where handshakes come from gave three faults,
none of which shows on a small fleet:

- Every router settled at the same instant, and then dialled the owners in the same order. The 15 ms gap spaced out each *caller's* dials, so each
  *owner* got the whole fleet's 1,200 or so handshakes together: about 2 s of a core that was already the busiest. Now each link to an owner waits
  for a random part of 20 ms a machine, up to 10 s, which fits in the wait before the cut. Until then the key goes to the next in rank.
- While a new version started, windows stepped over the replicas that were not ready, so the whole fleet dialled the first one that was. Now a window
  waits for its own replicas until half of the shape is ready.
- A gateway dialled every owner if any route entered at their shape, with or without a key. Now it takes 12 of them.

One connection between each pair of nodes, shared by versions, would remove the handshakes altogether. It was not built, since it adds two local hops to every keyed call.

## Room for the busiest owner

The planner balanced each shape's mean. In a model of Zipf keys over two keyed modules, the busiest owner has this many times the owners' mean:

| owners | 4 | 14 | 65 | 130 |
| --- | --- | --- | --- | --- |
| as callers spread keys now | 1.13 | 1.37 | 1.72 | 2.19 |
| if they saw keys of 0.2%, and spread twice as finely | 1.11 | 1.27 | 1.55 | 1.93 |

So a finer estimate of heat, which we had meant to build, gains only a tenth. Instead the planner takes a keyed shape to be as busy as its busiest owners but
a twentieth. That also sees slow machines. In the simulator, with 600 machines and a tenth of the owners at 1.5 times their share, the busiest machine
went from 1.42 times the fleet's mean (one seed) to 1.21, 1.22 and 1.30 (three).

Seeing slow machines turned out to be [a fault](real-machines.md#600-machines-again), since other shapes have them too and were judged by their mean. Now owners count as
busier only by as much as they are more uneven than the other machines. The same simulation gives 1.25.
