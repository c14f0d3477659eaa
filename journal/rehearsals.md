# Rehearsing zones and rollouts on real machines

**The questions.** The rig has no hypervisor's stalls, no cost of first touching memory, and at most 24 machines of one core. It cannot run the floor either.

1. On twenty one-core machines at peak, what are today's ratios to the floor and to v0.6.0, in turn on the same hosts?
2. Do two-core machines at peak survive a zone's loss in a rollout? The rig's machines can carry only 0.6 of peak through one.

The smallest clusters that answer are 20 machines of one core, and 36 of two cores in three zones.

3. Does anything that zones and continuous backup added grow with the fleet? The step between 36 machines and the full size is 156.
4. Does the idle class help where the limit is a hypervisor's quota? The rig has none.
5. Do batched wake-ups, or fewer Go processors on two cores, save CPU where each wake-up traps to a hypervisor?
6. Do transactions whose commits are confirmed by followers survive a real loss of power? A kill keeps the page cache. Six machines and two shards can answer.
7. With 156 machines near their goals, does anything give way when 200 of 600 vanish at once? Simulation covers the planner, but not the connections or the store's 24 shards.
8. Is a return still felt once [its replicas catch up](bugs/returned-follower-never-catches-up.md)? It showed on 156 machines, and not on 36.
9. Does a filled store change a rollout or a zone's loss? On one host the three replicas share a disk and a page cache. The full size has a shard for 25 machines,
   so 24 machines and one shard of 50 million records can answer, beside the same runs with an empty one.
10. Do leads stay where they are under [the new rule](store-leads.md), on hosts whose network takes their own CPU? Two shards with a host for each replica can answer.
11. Do the ratios to the floor hold on 600 machines, on the release's code? Only a killed zone has run there. A plain rollout, the floor, atomic bookings, and a zone that is
    cut off or lossy have not. Connections grow with the square of the fleet, and the cut waits for its slowest machine, so no smaller fleet can answer.

## What the runs showed

[Every run](runs/rehearsals.txt) is kept. The hypervisor took from 2% to 48% of a host's time, and that changed from minute to minute. So two runs of one build differ
by more than two builds do, and only variants that take turns each second can show a gain of a few percent.

| Finding | What was done |
| --- | --- |
| The rollout that was calmer on the rig was no calmer on real machines: 145 ms after 99, where v0.6.0 had 115 after 87. Another took 86 s to cut, and outlasted its run. | The next row. |
| In two rollouts of four, a machine of 4 GiB froze for over 10 s, and the kernel then killed green. That failed 166 and 1,214 requests. The rig's machines share one large memory, so it could not show this. | Green left prefaulted memory unused. With that fixed, two rollouts had 1.15 and 1.04 times the p99 before them, and no machine had under 190 MiB available. |
| Our gap to the floor was 300 µs a request on one core, and 585 on two. | Go woke its spare processor for each hand-off. With one processor, CPU fell by 11% in turns of a second. |
| A zone's loss broke no promise, and failed under 0.1 s of traffic, whether it was killed, cut off or lossy. But the planner regrouped during the cut. | It now holds its layout through a loss and a return. |
| After a kill, p99 stayed at 2.1 and 2.75 times the steady figure on 36 and 156 machines. Each store host had three replicas, and the survivors' networks were full at about 25,000 packets a second. | With a host for each replica, and the planner's change, it was 0.89 on 36 machines. The two were not measured apart. |
| A continuous backup of nine shards to one SeaweedFS server was never over 2.5 s old, even through the zone's loss. | Nothing. |
| With a host for each replica, 156 machines still had 3.4 times the steady p99 after a kill, and 5.6 after a cut. | [No lead could move](bugs/leads-stuck-while-a-zone-is-down.md) while a zone was down. With that fixed they had 1.48 and 1.57, though on other hosts. |
| Nothing gave way on 600 machines. But the zone's return raised the leaders' loads from 0.5 to 0.9 for the last 35 s of the run, and the hold at the cut was 67 ms. | The returned replicas [never caught up](bugs/returned-follower-never-catches-up.md). With that fixed, the p99 on 156 machines fell steadily from the return on, and was 1.39 times the steady figure through it. That run had 1.88 during the outage, which is not explained. A regrouping had ended 18 s before the kill, and the p99 was rising before the deploy. [A simulation](scheduled-cut.md#hosts-that-stall) gives such holds from the stalls of the gateways' own hosts, which delay no other gateway. |
| Where each replica has a host to itself, nearly every lead moves once for nothing. The balancer expects a load of 0.3 and gets 0.5, since the host's network is not counted as the leader's own. | A lead is now [expected to bring the load that other leaders have](store-leads.md#load-that-only-a-leader-has). In simulation, 24 leads then made 0 to 6 moves, in place of 5 to 94. Two real shards still made 6 and 3 moves in two runs with a zone's loss, so the gain is unproved. |
| A shard of 50 million records changed neither the steady p99 nor a zone's loss. Its restore from a file made 62,000 records a second, and its backup's first base took 3 minutes. | The full size ran with an empty store, since filling 24 shards in that way would take hours. |
| With the release's code on 600 machines, the hypervisor took 10 to 15% of the time, against 4% before. The floor failed over 1% of its bookings. A killed zone had 2.17 times the steady p99. Client hosts fell behind in the other two runs. | Open. With atomic bookings and a zone cut off, the sampled timeouts came from two client hosts and went to many gateways, which points at those hosts. But gateways that ignore connections when saturated were not ruled out. That run also started 369 modules, and some calls failed 10 s after the return. |

## Mistakes

- We ran the one-core series in the same cluster as the 156 machines. The hosts' network has a burst every 2 s that grows with their number, and it doubled the p99 of every other second.
- We gave one cluster back while a run of v0.6.0 was still going, and lost that run.
- Twice the floor missed its start, because copying to 68 hosts took longer than we had allowed.
- We queued all the last runs at full size at once, so we could not replace the slow client hosts after the first. The lossy zone's run was ended before its fault had passed.
- We kept no node's log from those runs.
