# Keeping a booking off the hosts that a hypervisor starves

**The problem.** On real virtual machines a booking's p99 was 0.76 to 0.92 of v0.8.0's, and the goal is a half. [We knew](where-the-time-goes.md) that the tail came from starved hosts, but not which of a booking's steps met them.

**Method.** Each gateway logged the parts of every booking, and variants took turns by the wall clock in one cluster ([patch](patches/path-variants.patch), on ea44afe8). The real runs had `larkspur-atomic.json` at 10,000 requests a second for 150 s,
on 24 separate hosts of two cores with two shards. Times are from a request's arrival at its gateway, so they leave out the client's trip. Turns of 2 s proved nothing, since a bad spell lasts about 10 s. The later runs had turns of 0.31 s.

## What the slowest 1% wait for

| ms, in the first real run | the claim | the hop and three calls | the commit | the rest | all |
| --- | --- | --- | --- | --- | --- |
| the middle fifth | 3.8 | 9.4 | 4.8 | 1.3 | 19.3 |
| the slowest 1%, over the six variants | 6 to 16 | 27 to 73 | 15 to 30 | 2 to 12 | 59 to 121 |

Nine in ten of the slowest came in bursts. In that run about a third were due to one starved machine, and a third to one starved leader, each for 10 to 15 s. In the second run a quarter came during a regrouping.
On a small rig with `--stalls 1`, the slowest 1% spent 16, 61 and 18 ms in the same three parts. On the full rig at peak with no stalls, the hop and the calls had a p99 of 29 to 32 ms, of a booking's 43 to 47.
Their round trips take 6 ms, and the rest is [waits for full cores](giving-way.md).

**We had the wrong picture of a bad host.** We took it to stand still for 20 to 60 ms and be well in between, and `rig --stalls` imitates that. The records of 78 real hosts show mostly one on which every message is late.
Its *pressure*, which is the stolen part of the CPU that it wanted, says by how much in the next second:

| pressure | under 0.1 | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a ping's mean, ms | 2.4 | 2.7 | 3.0 | 3.4 | 3.9 | 5.1 | 6.6 | 9.1 |
| its p99 | 12 | 13 | 13 | 15 | 17 | 25 | 28 | 35 |

So what counts is how many of a booking's messages pass a host, and about ten pass its handler's. These are the second run's bookings, by their gateway's pressure:

| p50 and p99, ms | under 0.14 | to 0.29 | to 0.43 | to 0.57 |
| --- | --- | --- | --- | --- |
| the handler ran on that machine | 19, 47 | 23, 58 | 26, 96 | 31, 143 |
| the gateway passed it on | 20, 52 | 21, 54 | 22, 61 | 23, 66 |

## Options

| Option | Result |
| --- | --- |
| Send a call to a second replica if the first is late | Not built. The first may have started it, and a call runs at most once |
| Leave a link whose reply is overdue, by a running quantile of each method's time | No gain. On real hosts the p99 was 60 against 63, and with `--stalls` 119 against 103, and 127 against 153. The calls that wait longest are sent before any reply is late, and a link to a key's owner is too quiet to tell |
| Also hold a link's recent silences against it | 81, 57 and 54 in three forms against 63, which is within the noise. It would see a container's quota, which stolen time does not show |
| Send each append and relay to both followers | No gain in two runs: the commit's p99 was 19.8 against 20.5. The follower that is furthest on is already the one that gets them at once |
| Try the spare follower after 3 ms and not 10 | No gain: 26.0 against 20.5 |
| Let the balancer take a starved host's whole share away in one step | In a replay of 58 real hosts' records, calls met 17% less delay than with the last row alone, but 9% of them went to a full machine, against 5.5%. Not kept |
| **Each reply tells its host's pressure, and urgent calls choose by it (kept)** | Below |
| **The balancer remembers stolen time for 1.5 s, not 20 (kept)** | The worst tenth of hosts then holds 47% of the slow pings two seconds later, against 30%. In the replay, a fifth fewer calls went to hosts over 0.5, and 4.1% of the calls moved each second, against 3.5%. It was not timed alone on a cluster |

## The kept design

A process reads its cores' ticks four times a second while it serves, and puts the pressure in three spare bits of each reply. That costs no packet, and needs no manager.
A call that the planner has given no delay leaves its replica for one beside it whose pressure is two tenths lower. A gateway does the same with its own process if the request waits for its claim anyway, since the hop is then free.
Keys stay with their owners until the balancer moves them, so that callers agree.

| The third real run; bookings with four remote calls | p50, ms | p90 | p99 | a quote's p99 |
| --- | --- | --- | --- | --- |
| without it, in two sets of turns | 21.7, 21.5 | 35.8, 35.7 | 76.8, 80.4 | 34.9, 35.8 |
| it compares two other replicas | 20.8 | 30.8 | 53.0 | 33.7 |
| **it compares five (kept)** | 21.1 | 32.0 | 52.2 | 33.6 |
| every call chooses so, not only the urgent | 21.4 | 33.9 | 65.8 | 47.9 |
| two, with the overdue replies and silences as well | 21.3 | 31.8 | 51.2 | 33.3 |

That is a third off the p99. It may flatter the design, since the balancer saw the load of all turns together. With `--stalls 1 --load 0.55` on the rig it gave 95 against 103, and 107 against 153.

**A mistake on the way.** The pressure first rose with a host's own load too, so that callers would not fill a calm one. On the rig at peak, where every core is 80% busy, they then chased each other from machine to machine, and the p99 went from 43 and 47 ms to 57 and 92.
Now a busy host is no place to go to, and no reason to leave. The real run above had the first form. Its calm hosts were that busy in under 1% of their seconds.

**It gains nothing where groups are tiny.** On twelve machines of the rig with `--stalls 1`, most groups had one or two. The final form's p99 was 98, 97 and 78 ms there, against 95, 80 and 79 without it, from about 3,000 bookings each.

## What stands in the way

With the kept design, the third run's slowest 2% were mostly late in their calls (57%), their commit (29%) or their claim (14%).

- **The client's and the gateway's hosts.** A client chooses its gateway blindly, and half of those bookings came through a gateway at a pressure over 0.35, which had passed nine in ten of them on. In the second run a tracking request's p99 was 14 ms from its arrival, and 40 at its client.
- **The leaders' hosts,** which each booking passes twice, and the owners of keys.
- **Small groups.** A group of two machines has nowhere to send calls, and `ledger` may have only two of 24. [A patch](patches/calmer-beyond-the-group.patch) lets an urgent call leave its group, or its key's owner. It gave 86, 88 and 80 ms on those twelve machines, and was not run on real ones.
- **Each move of a lead** turned the overlapping of claims off at nearly every gateway for about 3 s, which was 9% of the third run's bookings. By reading, every try that is under way at the move costs the gateway its whole credit.
- **With no starved machine at all,** the second run's p99 was 42 ms, which is twice its median.

**Machines of eight cores** showed no limit of their own at 3,300 requests a second each. In their profiles no contended Go lock reached 0.34% of the time, and one gateway [has served over 40,000](spare-processors.md#what-it-could-have-cost) on four cores.
The hosts' tunnel is one thread, which took 30 to 58% of a core. With only six machines, one starved host has a sixth of the requests. The design above was not run on them.

A machine that loses packets, or is starting slowly, is idle and so looks calm. It can get the urgent calls of a starved neighbour, as it gets those of one that is backed up.
