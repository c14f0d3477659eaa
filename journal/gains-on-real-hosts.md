# Do the gains hold on real hosts?

**The question that needs separate machines.** [At full size](where-the-time-goes.md) a booking's tail came from hosts that the hypervisor stops, and a rollout's from the last few machines. The rig has neither.
Do the deferred commit, the proxy that follows the plan and the new start gain there what they gain on the rig? Twenty-four machines are the fewest that hold Larkspur in three zones. Only 600 can say whether the rollout's tail has gone.

## Twenty-four machines

v0.8.0 and `f71b8907` took turns on the same hosts, with `larkspur-atomic.json` at 10,000 requests a second, three zones, one shard and a saved profile. That commit has the deferred commit and the new start, but not the new admission.
The hypervisor took 13 to 30% of the machines' time, which is several times what it took an hour earlier. No request failed in any run. Each cell has the seeds 311, 312 and 313.

| | v0.8.0, direct | new, direct | new, behind one HAProxy |
| --- | --- | --- | --- |
| booking p50, ms | 45, 51, 49 | 35, 39, 38 | 54, 100, 37 |
| **booking p99 through the rollout** | 129, 144, 251 | 110, 133, 190 | 266, 831, 75 |
| the p99 of the 20 s before | 137, 145, 111 | 137, 119, 202 | 295, 790, 106 |
| command to cut, s | 54, 56, 41 | 17, 26, 33 | 42, 19, 17 |
| a booking's remote calls; its hops | 4.0, 4.0, 3.3; 0.8 | 3.6, 3.1, 3.0; 0.8 | 4.0, 3.0, 4.2; 0.07 |
| packets a request | 9.2, 10.7, 10.2 | 8.6, 9.0, 9.4 | 7.4, 8.6, 7.6 |

Direct, the median is 0.77 of v0.8.0's and the p99 is 0.76 to 0.92, so the goal of a half is missed. Part of that gain is a better layout, and these runs cannot say how much. v0.8.0's first two cuts came just after the traffic had ended, so they are lower bounds.

Behind the proxy one run was the best of all nine, and two were the worst. All traffic went through one host, which spent 409 µs on a request. That commit's proxy still copied a buffer for most requests and passed each POST twice,
and it missed a key that came first in the query, so it followed routes and not keys. All three have since been changed, and not run again on real hosts.

## Six hundred machines, again

The run of [the first table](where-the-time-goes.md) was repeated at `c64e71cd`, direct, with the new admission too. Its hosts were worse, so compare each column with its own round trips. [The summary](runs/where-the-time-goes.txt) is kept.

| | `e57cc798` | `c64e71cd` |
| --- | --- | --- |
| a bare round trip: p50, p99, ms | 2.6, 48 | 3.1, 64 |
| a booking in the median second: p50, p99 | 38, 183 | 42, 248 |
| the bare round trips in series that have that median | 8.8 | 7.8 |
| the limit for two and a half of them: p50, p99 | 8, 85 | 10, 116 |
| booking p99 through the rollout | 6,138 | 606 |
| **command to cut, s** (the limit is about 6) | 118 | **22** |
| the binary: half, 90%, all, s | 6.0, 15.4, 42.2 | 3.8, 5.9, 13.4 |
| modules open | 17.8, 34.5, 115.0 | 8.5, 13.0, 19.8 |
| connected | 36.4, 74.8, 115.3 | 12.7, 15.7, 19.9 |
| up to the 90%: working, paused, waiting, s | 2.0, 16.8, 17.4 | 1.6, 3.4, 7.4 |
| the machines' cores: user, kernel, stolen, idle, % | 16, 21, 13, 51 | 16, 22, 14, 48 |
| packets a request: machines, store | 14.1, 3.75 | 13.2, 3.30 |
| not done, of 36 to 40 million; of those, in the rollout | 135,033; 43,066 | 30,868; 0 |

By `perf` on 13 of the machines' hosts, their busy time was 17% the modules' work, 15% the runtime's other Go code, 14% sending and receiving, 36% the hosts' tunnel and 14% scheduling.
That commit gave every start at least 4% of its machine, which [was taken out afterwards](rollout-speed.md). The last machines of the rollout had been paused by their budgets for 5 to 10 s. The slow bookings again came mostly by way of starved hosts: 18.7% took over 102 ms at the worst tenth of the gateways, and 4.4% at the best half.

**This run failed too, and the trial discounts it,** since one client host fell 2.6 s behind. Nearly all of the failures came in the ramp, between 17 and 37 s. No answer was wrong.

## What stands in the way

1. **A shard that falls behind refuses nothing.** In both runs, a shard with starved hosts took 0.4 to 1 s for a batch, and its load then doubled. It queues up to 65,536 writes, so every transaction that touches it is late, and runs into its 5 s.
   The gateways' admission sees slow requests, but only one request in five touches that shard. The shard, or its clients, should refuse new claims once its queue is old, and never a commit.
   One amplifier of the second run was new, and has been removed since: retries waited on a staged commit's claim, and each sent a search to the slow shard. That has not been run at this size.
2. **The leads chase the hypervisor.** They moved 49 and 53 times in the two runs, for 21 shards, and each move holds writes. Whether that helps or harms has not been measured.
3. **A booking has three remote calls in series,** which Larkspur's memory forces on machines of this size. With the client's trip, the hop, the claim and the commit, that is about eight. Larger machines would remove the calls, and the proxy the hop.
4. **The hosts' own tail.** Even two and a half bare round trips have a p99 of 85 to 116 ms here. The booking's is 2.1 to 2.2 times that.
