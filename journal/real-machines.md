# What real machines taught

The test machines were one-core virtual machines (AMD EPYC, 4 GiB), whose network is a user-space tunnel that runs on the machine's own
core. All runs used Larkspur's first mix at full module memory, with state and TLS. Load 1 is 417 requests/s for each machine. Each
figure is from one run, and two clusters of the same size could differ by a third in latency. Current figures are in
[docs/scale.md](../docs/scale.md).

## 20 machines: the baseline collapsed

The commit that passed every trial on one host failed 65% of its requests at load 0.5, for the whole run. One host had hidden three
faults, because its CPU was never short:

- With no traffic profile, the planner gave 14 machines to leftover modules and 2 to each other shape. It now gives all shapes equal counts.
- It never recovered, since saturated machines looked silent, and requests that die early make their later calls look rare.
- The gateways did not shed load, because a saturated process held back its own replies. See [overload.md](overload.md).

## Where the core goes

At load 1 a machine was 65 to 100% busy:

| | share of the core |
| --- | --- |
| the tunnel's threads | 27 to 40% |
| stolen by the host, which rose with the tunnel's work | 3 to 26% |
| the program's process (about a third of that is the workload's own work) | 14 to 34% |
| the node, with its gateway | 6 to 15% |

A machine moved about 5,500 packets/s, which is 13 for each request, at about 90 µs each. That count is what the messages alone predict:
2 for the client, 4 for each of 1.55 remote calls and 0.45 gateway hops, and 2 for each of 1.1 store operations. We had guessed that
our own code was the cost. Packets are 60% of it, so making our code free would not bring such a machine below 70% busy.

A booking is also a chain of 12 to 13 round trips, of 1.5 to 2.7 ms each: the client's, 3.7 between machines, and two for each of its four
store operations. So its p50 was 21 to 33 ms on an idle cluster.

## Ways to send fewer packets, or wait for fewer

| idea | result |
| --- | --- |
| Weigh gateway hops in the plan, and fit a hop's cost to the machines' CPU | Kept. 1.5 to 1.6 remote calls and about 0.45 hops a request, against a floor of 1.4 calls |
| Do not wake Go's monitor thread | Kept. See [monitor-thread.md](monitor-thread.md) |
| Hold back TCP acknowledgements (`TCP_QUICKACK` off after each write) | Not kept. See below |
| Delay writes so that calls share a packet | Not built. A link carries 25 to 150 messages/s, so sharing needs a delay of 10 ms or more, on each of 12 round trips |
| Write ledger entries straight to three replicas, in one round trip | Not built. It saves 2 of the 12 round trips, but adds 15% to the packets, which are the bottleneck |
| Answer the client before the ledger has stored the answer | Rejected. A `done` could later read as `unknown` |

A call on a quiet link costs a third packet, since its reply's acknowledgement has nothing to ride on within 40 ms. Packets for each call,
counted with `TCP_INFO` on one loopback connection with Poisson arrivals, for 25 s each:

| calls/s on the link | 2 | 10 | 30 | 60 | 150 |
| --- | --- | --- | --- | --- | --- |
| default | 3.03 | 2.92 | 2.45 | 2.16 | 2.01 |
| `TCP_QUICKACK` off | 3.03 | 2.65 | 2.28 | 2.08 | 2.00 |

The option saves at most 9%, on only some links, for a system call on each write. The larger lesson is that a big fleet's links are
quieter, so it pays up to half as many packets again for the same request. Only a transport over UDP would avoid that.

## The rollout

Four rollouts in one run at load 0.5, with the variants chosen by version number
([patch](patches/green-duty-cycle.patch), [report](runs/20-machines-pacing.json)). Steady p99 was 50 to 80 ms.

| green while it starts | blue's exit | transfer | to the cut | booking p50 and p99 while green touches its memory | worst second at the exit |
| --- | --- | --- | --- | --- | --- |
| idle priority | normal | unpaced | 62 s | 65, 155 ms | 524 ms |
| idle, and stopped half of the time | idle | 12 MiB/s | 64 s | 60, 145 ms | 202 ms |
| idle, and stopped three quarters of the time | idle | 12 MiB/s | 82 s | 53, 145 ms, and later 100, 350 ms | 276 ms |
| idle priority | idle | 12 MiB/s | 52 s | 62, 150 ms | 227 ms |

We expected that a machine kept 100% busy by green, even at idle priority, was being throttled by its host, and that a duty cycle
would cure it. It changed nothing but the length. Green was charged only 1 to 6 s of CPU; the rest seems to be the host's, which stops
the whole virtual core while it finds memory for a page that is touched for the first time. No priority in the guest helps with that.

Blue's exit at idle priority was kept. Pacing the binary's transfer had no effect that we could tell from the noise, and was not.

With two cores a machine, 20 machines carried load 1 at a p99 of 39 ms, and 58 ms through a rollout
([report](runs/20-machines-two-cores.json)).

## 100 machines

The plan was good (3.0 remote calls a booking, 1.58 a request), and no request failed. But 15 s after the load doubled, with the same
mix, the planner started 280 modules, and everything behind the keyed modules stalled for 10 s. It had priced a move as on one host, and
here starting a module spoils a machine for seconds. Now a change of load alone needs a 12% gain, and a tenth of a shape moves at a time.
We could not tell which decision had done it, so each is now logged.

## 200, 600 and 913 machines

| commit | machines | what ran | kept |
| --- | --- | --- | --- |
| dab4781 | 200 | rollouts at 20,850 and 41,700 requests/s | [report](runs/200-machines.json) |
| c55ad2c | 600 | rollouts at 62,500 and 125,000 | [report](runs/600-machines-hot-owners.json) |
| c55ad2c | 600 | faults in a rollout at 100,000 | [summary](runs/large-fleets.txt) |
| 729adf1 | 600 | a rollout at 125,000, and then steps up to 250,000 | the same |
| 729adf1, with the program of a9451e1 | 913 | rollouts at 150,000 and 250,000 | the same |

The full reports of the last four runs were lost, because the hosts were released before we saw that the copy had failed. Their printed summaries remain.

**The owners of hot keys.** In the first 600-machine run at 125,000, p99 was 259 ms before the rollout, and 27,504 requests were not done in it.
Samples from every machine showed the median half idle, and the same eight to ten machines with no idle time and up to three times the packets. All owned keys. The
callers' estimate of heat had three faults. Both keyed modules hashed a key to the same machine. A key under 1.2% of the calls looked like noise, though at
this size it doubles an owner's load. And a new version spread nothing until it had made 512 calls, which takes one caller of 600 over ten seconds.

More owners for every hot key was the obvious cure, but each is another writer that takes its turn at the store, about 5 ms each. So the module went into the hash, a
new version estimates from its first calls, and an owner whose calls have queued over 50 ms gives way to the next in rank for a while. Steady p99
at 125,000 fell from 259 to 88 ms, and the rollout's failures from 27,504 to 10,242.

**A guess that did not hold up.** In both runs the failures began about 30 s after the deploy command, which is 20 s after green starts, when a module that is still
opening got full priority back. We raised that to two minutes. The next run, on 913 machines, still failed 140 to 590 requests a second from 24 to 40 s
after the command. That run also had broken links, so it does not settle the matter, but the timer is not the whole cause. The change stays, since the
machines that reach that timer are the busiest.

The next suspect is untested: that is also when green's processes and gateways all dial every owner, 1,200 to 1,800 handshakes on each of the
busiest machines, at normal priority. Things to try are fewer callers for each owner (one connection a machine, or a relay within each zone), handshakes at idle priority, and
owners kept well under the mean load.

At 250,000 on 913 machines the steady state held for 25 s, and failures began within 3 s of the deploy command, as the binary spread.

## 600 machines again

Three things had changed by commit 172b22b: green was [throttled](cpu-quota.md), [dials to one process were spread out](choosing-peers.md#the-crowd-at-an-owner), and
the gateway [limited a hot key by itself](overload.md). There was budget for one run, so they were not told apart ([report](runs/600-machines-throttled.json)).

| a rollout at 125,000 requests/s | 729adf1 | 172b22b |
| --- | --- | --- |
| not done | 10,242 | 0 |
| booking p99, command to exit, ms | 585 | 451 |
| longest hold, ms | 415 | 86 |
| to the cut, s | 52 | 98 |
| booking p50 and p99 before it, ms | 25, 88 | 55, 165 |

The failures went, but the steady state was worse, and we had probably caused that. A fourth change planned the owners of keys by their busiest machines, and
the planner regrouped four times, until 183 machines owned keys where its simulator gives 65 to 75. The two shapes that do most of the work were left with 269 machines in place of about 390,
and quotes had a p99 of 410 ms where tracking, which calls an owner, had 81. The busiest owners were simply the slow machines, which every shape has. The simulator had had none; with one
machine in seven 60% slower it gave 105 owners in place of 60. Owners are now compared with the other machines' unevenness, which gives 62. A rehearsal on 20 machines could not
have shown it, since their few owners have no twentieth; one on 100 would have, and we skipped that to save the budget.

The second rollout of that run had the faults. Its report calls their 4,825 failures violations, since the conductor is not told of faults, and the check that is told
ran out of time before the hosts had to be released. They were due from 246 to 257 s, but for six at 270 and 271 s; the partition took hold at about 248 s, the kills were at 250, and the leader's at 265.
In the [rehearsal](runs/20-machines-faults-traced.json), at 4092aee, the same check traced every failure. That rehearsal's hosts were slow, and its rollouts took 90 to 133 s to the cut, with a p99 of 124
and 170 ms at load 0.5, and 582 at load 0.6.

Nine more requests failed 4 to 7 s after the first traffic, as the first regrouping began. The report keeps only the commonest causes, and theirs is not among them.
