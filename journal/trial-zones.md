# Zones in the trial

**The problem.** The target is to lose one zone of three in mid-rollout, and the trial could strike only one kind of member at a time. Its checker also
excused every failure for as long as a fault lasted, which for a zone is the very thing to be measured.

**Choices.**
- A zone is a property of the cluster and not of the workload, so any file can be run with or without zones. A file that strikes one gets three.
- A zone can be cut off in two ways, and both are kept. A `partition` leaves its gateways open to clients, which is the harder case for the runtime. A
  `loss` of 100% takes the clients' packets too, as a real outage does.
- The clients check the gateways' health only in runs that strike a zone. Avoiding a failed gateway for a second, as they otherwise do, sends a silent
  zone its share of the traffic again every second, which no load balancer would. Other runs are left as they were, so that they stay as strict.
- A strict run excuses failures for 15 s after the loss, and never a failed deploy. The goals for latency and for the number of failures are figures in
  the report, since a busy host moves them.
- The rig's wire has a queue for each of its two delays. With one, a packet inside a zone would have waited behind one that crosses.

**First run.** `faults-zones.json` on 6 machines at 300 requests/s, on a loaded host, before any work on zones in the runtime. No promise was broken.

| The zone was | Failures, in seconds of traffic | The last, s after the loss |
| --- | --- | --- |
| killed | 0.11 | 0.2 |
| cut off from the clients too | 0.18 | 0.5 |
| cut off from the other zones | 1.18 | 5.0 |
| losing 2% of its packets | 0 | |

The third misses the goal of one second. A cut-off zone's gateways go on taking requests that need the store until their leases end.

On the rig, with the same program on 6 machines that shared two cores of a loaded host, 83% of the members' packets and 82% of their bytes crossed zones.
In `zone-cut`, 0.21 s of traffic failed, the rollout finished, and the p99 from 30 s on was 1.07 times the steady figure. The zone's return was felt: the
p99 of the next 5 s was 9 times the steady figure. These are single runs, and the rig has not yet been run with zones at peak or with 24 machines.

A second run of `faults-zones.json`, on three cores of its own, failed 0.07, 0.10, 0.89 and 0 s of traffic. While a zone lost 2% of its packets, the p99 from
30 s on was 5.75 times the steady figure, and 3.49 in the first run, against a goal of 1.5.
