# Scale: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## The machines

The hosts are AMD EPYC virtual machines with 4 GiB a core, and a round trip takes 1 to 3 ms. Their network is a tunnel that runs on their own cores, and a
machine that is over about 70% busy is stopped for tens of milliseconds at a time. Their speed varies by a factor of two, between machines and from hour to hour,
so compare only runs that took turns. A two-core machine is a node that is pinned to two cores of an eight-core host, four to a host.

[The floor](../../bench/floor/README.md) sends the same messages and does the same work with no runtime and no rollout. It ran on the same hosts just before or after Placewell, and shows what they allow.

Every run uses Larkspur's first mix and begins with an empty store, unless it says otherwise. The larger fleets start from a saved traffic profile. A rollout's p99 covers the time from the command to the end of the drain, and the seconds of the old version's exit.
[The summaries](../runs/rehearsals.txt) have every run of v0.7.0, with the worse ones that led to fixes. Those of `fc61804f` are of the release's code.

## A rollout at peak

The 156 machines were in three zones, with six shards and a continuous backup. The fleets of 20 had two shards, and v0.6.0 ran between the two runs. No request failed.

| | 156 of two cores | 20 of two cores | 20 of one core | goal |
| --- | --- | --- | --- | --- |
| commit | `b201d2d8` | `3b5e9a9b` | `3b5e9a9b` | |
| **booking p99 through the rollout, ms** | **77** | **69, 52** | **156, 127** | the floor's |
| the floor's, with no rollout | 108 | 71 | 70 | |
| v0.6.0's | | 69 | 310 | |
| the p99 over that of the 20 s before | 1.16 | 0.81, 1.29 | 1.14, 1.04 | 1.1 |
| its worst second, ms | 119 | 91, 77 | 370, 180 | |
| steady booking p50, ms, and the floor's | 30; 33 | 31, 23; 29 | 37, 37; 27 | |
| command to cut, s | 21 | 15, 15 | 49, 67 | 60 |
| longest hold, ms | 15 | 4, 5 | 6, 7 | 20 |
| a machine's CPU for a request, over the floor's | 1.10 | 1.49, 1.06 | 1.25, 1.24 | 1.08 |
| packets a request, over the floor's | 1.17 | 1.09, 1.12 | 1.18, 1.15 | 1.03 |
| the store's CPU for a request, µs | 441 | 733, 722 | 578, 646 | 310 |

Two earlier commits had 116 and 71 ms on 156 machines, and the floor 113 beside the first.
CPU includes the time that the hypervisor took, which explains most of the difference between 1.49 and 1.06. The one-core run of v0.6.0 was already slow before its deploy.
Machines of one core are about 70% busy at peak, and more in a large fleet. With v0.6.0, [160 of them](../runs/beside-the-floor.txt) held only half of peak, and that has not been tried again.

## A zone lost in mid-rollout

The leading manager's zone is struck 5 s into a rollout at peak, and returns a minute later. Two figures in a cell are from two runs, on different hosts. In each run the rollout finished, and the fault moved no module.

| | 600 machines, killed | 156, killed | 156 with atomic bookings, cut off | goal |
| --- | --- | --- | --- | --- |
| commit | `158446a1`, `fc61804f` | `b201d2d8`, `0d6567f2` | `b201d2d8` | |
| requests/s | 250,200 | 65,052 | 65,052 | |
| the machines' time that the hypervisor took | 4%, 10% | 7%, 9% | 7% | |
| steady booking p50 / p99, ms | 28 / 89, 38 / 115 | 33 / 70, 32 / 101 | 28 / 70 | |
| requests that failed, in seconds of traffic | 0.06, 0.06 | 0.05, 0.04 | 0.09 | 1 |
| the last failure after, s | 0.6, 0.7 | 0.1, 0.1 | 3.9 | 15 |
| p99 from 30 s on, over the steady figure | 1.17, 2.17 | 1.48, 1.88 | 1.57 | 1.5 |
| the same through the zone's return | 1.72, 3.27 | 1.60, 1.39 | 0.91 | 1 |
| command to cut, s | 86, 99 | 32, 52 | 43 | |
| longest hold, ms | 67, 44 | 19, 54 | 25 | 20 |

The release's code had the worse of the two runs on 600 machines, and its p99 was still twice the steady figure 40 s after the return. Its hosts were slower, but nothing shows that they are the whole cause.
The longest hold is that of the worst gateway, and includes any stall of its host. [In simulation](../scheduled-cut.md#hosts-that-stall), such stalls give 600 machines a longest hold of 50 to 63 ms, while the median gateway's is 11.

A filled store was no slower in one pair of runs at `3ec4e7fd`, on 24 machines with one shard. With 50 million records of 100 bytes, booking p99 was 35 ms before the zone was killed, and 2.03 times that from 30 s on.
With none it was 40 ms, and 2.14 times that. The traffic did not read those records, and they fitted in memory. Restoring them from a backup file took 13 minutes.

Until leaders could move while a zone was down, the last two columns had a p99 of 3.4 and 5.6 times the steady figure, on other hosts.
With 36 machines and earlier code, a zone that lost 2% of its packets failed no request, and the p99 from 30 s on was 0.98 times the steady figure.

Booking latency and responses by version on 600 machines, at fc61804f, as a zone is killed at 56 s and returns at 116 s

Beside the 600 machines ran 5 managers and 24 shards, with a host for each replica. Those 1,652 cores spent 2,270 and 2,600 µs on a request, and the continuous backup was never over 3.2 s old.
To repeat it, run this on each of 256 hosts, as Trials describes. A smaller fleet's `--save-traffic` gives the profile.

    bundle/trial fleet host bundle --index N --scenario zone-kill --traffic traffic.json --ramp 10:0.3,5:0.7 --steady 35 --rollout 110 \
        --manager-hosts 5 --shards 24 --store-hosts 72 --client-hosts 28 --nodes-per-host 4 --backup-to TARGET HOST...
    docs/plots/cut.sh report.json 20 159 > cut.svg

## Runs at full size that do not count

Three more runs used the hosts of the `fc61804f` run. The trial rejected the first two, because a client host fell seconds behind. The hypervisor took 15% of the client hosts' time.

| Run | What happened |
| --- | --- |
| A rollout | None of 35 million requests failed. Booking p99 was 164 ms through the rollout, and the longest hold was 57 ms. Before the deploy, the p99 was over a second for 15 s. |
| Atomic bookings, with a zone cut off | **It failed the checks of availability.** Of 38 million requests, 237,672 failed, some before the fault, and booking p99 stayed at tens of seconds while the median was 49 ms. Most failures were timeouts, and every one in the report's samples came from two of the 28 client hosts. A few calls also failed up to 10 s after the zone's return. All servers spent 2,720 µs on a request, of which the store spent 560. |
| The floor | Over 1% of its bookings failed, so it has no p99. It resends no datagram. Its median was 53 ms, and Placewell's machines used 1.16 and 1.04 times its CPU in the runs before and after it. |

So no comparison of p99 with the floor exists at this size, and a lossy zone has not been run to its end there.

## Smaller faults

With `--scenario tail`, one member at a time is struck for 7 s. These figures are from three runs of v0.6.0, on twenty one-core machines at 0.6 of peak. They leave out the requests that the struck machine's own gateway took.
The goal for each is 1.5, and only the first run met it throughout. [The journal](../sick-machines.md#where-it-stands) has what is known of the misses.

| | frozen | three times slower | loses 2% of packets | killed | a shard's leader frozen |
| --- | --- | --- | --- | --- | --- |
| booking p99 from 1 s after the fault, over the steady figure | 0.7, 1.3, 1.5 | 1.2, 1.8, 21 | 0.8, 1.4, 9.9 | 1.4, 2.3, 5.5 | 0.7, 1.6, 2.1 |

**Power loss** was tried on six machines with atomic bookings at peak. All three store hosts lost their unsynced writes, and 30 s later they and every machine did.
No acknowledged write was lost and no promise was broken, and the last failure came 10 s after the second loss. [The same test](../power-loss.md#transactions-on-real-machines) catches a build that answers before its sync.

## The rig

The rig imitates twenty one-core machines on one host, for trying a change without real ones. Each has a core and a network namespace of its own, a round trip takes 1.6 ms, and a packet costs about 100 µs of CPU.
It needs root, a C compiler, 26 cores and 70 GiB. It leaves out a hypervisor's stalls and the cost of first touching memory, and it charges a bare
acknowledgement as much as any packet. So its tails are shorter than real ones, and it overstates what fewer packets save.

    bench/rig/rig workloads/larkspur.json --packet-us 80 --rollout 110 --standby 15s

These runs took turns on AMD EPYC virtual machines, and no request failed in them. Three more, two of them of v0.7.0, collapsed before the deploy while the hypervisor withheld CPU, and the trial rejected them.
[All nine](../runs/rig-releases.txt) are kept. Only the worst second is a clear gain, since v0.7.0's p99 before the deploy was higher.

| | v0.6.0 | v0.7.0, at `b887a0f7` | goal |
| --- | --- | --- | --- |
| booking p99 through the rollout, ms | 116, 69, 82 | 61, 89, 100 | |
| that over the p99 of the 20 s before | 1.61, 1.38, 1.46 | 1.08, 1.13, 1.45 | 1.1 |
| its worst second, ms | 568, 166, 260 | 88, 141, 153 | |
| command to cut, s | 48, 42, 40 | 64, 52, 56 | 60 |
| the machines' CPU for a request, µs | 1,942, 1,797, 1,876 | 1,829, 1,872, 1,898 | |
| the store's | 331, 272, 304 | 286, 305, 338 | |

`--zones 3` puts the members in three zones, and adds `--zone-rtt-ms` to a round trip between two of them. The figures then include the shares of
the members' packets and bytes that crossed zones. `--scenario zone-kill`, `zone-cut` or `zone-loss` strikes a zone in a rollout.

`--haproxy plain` or `plan` sends the traffic through the shipped HAProxy file. With ten cores beyond the machines' own, the proxy gets three of them, and the figures include its CPU.
With fewer, or with `--crowd`, it shares the clients' cores. At peak such a run [often collapses](../proxy-collapse.md).

## Room for a larger fleet

The planner's simulation loses a third of a fleet of two-core machines for a minute, and brings it back at once. It models CPU, and not latency or connections.
No request failed for lack of CPU and no module moved. Each row is one run, on a shared Intel Xeon host.

    go test ./internal/manager/planner -run None -bench ZoneOutage -benchtime 1x

| program | machines | requests/s | calls without a key that cross zones | busiest survivor's CPU, and its forecast | longest planning step |
| --- | --- | --- | --- | --- | --- |
| Larkspur | 600 | 250,000 | 0.1% | 53%, 53% | 22 ms |
| Larkspur | 1,002 | 500,000 | 0.1% | 66%, 66% | 9 ms |
| generated, 20 modules | 600 | 314,000 | 0.0% | 78%, 77% | 16 ms |
| generated, 80 modules | 600 | 178,000 | 0.4% | 80%, 80% | 14 ms |
| generated, 200 modules | 600 | 357,000 | 0.1% | 78%, 77% | 60 ms |
| generated, 200 modules | 1,002 | 593,000 | 0.0% | 77%, 77% | 39 ms |

The managers' scale test does the same to nodes that run nothing. A cell has the leader's cores, and the bytes a second that it exchanged with each machine of the whole fleet.
Those include reports and leases, beside orders. No lease fell under 7 s of its 10.

| | steady | the 15 s after the loss | the 25 s after the return |
| --- | --- | --- | --- |
| 600 machines, 45 modules | 0.37, 3,000 | 0.16, 2,200 | 0.22, 3,300 |
| 1,002 machines, 200 modules | 0.56, 4,100 | 0.22, 2,200 | 0.34, 4,400 |

So the managers are not the limit. These give way first:

1. **The store's hosts.** The surviving two thirds lead every shard, and then send the returning replicas their backlog. With 600 real machines, the busiest went from 50% to nearly 80% of its CPU.
   The forecast leaves the store out.
2. **The survivors' CPU.** A request took from 1,860 to 2,360 µs on large fleets of real machines, against 1,700 in the simulation. At 500,000 requests/s,
   the survivors of 1,000 machines would so be 70 to 88% busy, by arithmetic.
3. **Handshakes with the owners of keys.** Every process dials every returning owner within 10 s, and the returning processes dial all the others. This has not been measured beyond 600 machines.

## Where the time goes

- **The kernel and the network** take over half of a machine's CPU, and the runtime's own Go code a quarter ([the roofline](../roofline.md)).
- **Round trips** are most of a booking's median. Most of them are for its four writes, which take one and a half each.
- **The hosts' stalls** make the tail of a one-core machine that is over 60% busy. A booking has a dozen chances to meet one.
- **Connections to the owners of keys** grow with the square of the fleet, since every caller needs every owner.
