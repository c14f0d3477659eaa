# Throttling a crowd at the proxy

**The problem.** The `crowd` checks of `.ci/faults` had never passed. One sheddable route or one customer brings the load to four times the peak, and other bookings must stay within twice their p99.
The proxy sent a saturated gateway eight times what it served, so refusals took the machines' CPU. And a gateway refuses only once its cores are full, at which point every route is slow.

## The design

The gateway knows priorities, callers and queues, and the proxy can refuse for almost nothing. So the gateway marks, and the proxy throttles, as a switch and a sender do with explicit congestion notification.

- An answer to a sheddable route or a greedy caller is marked if its request waited. The proxy then counts that source, and throttles it from its first refusal. So a stall still refuses nothing.
- A throttled source may send an eighth more than was served in the last second, less the marked answers. That settles where an eighth are marked. It needs no agreement between proxies.
- The proxy tells the gateway which requests are throttled. Those are marked from a queue of 2 ms, which shows while the cores still have time to spare, but only while the route has more than its usual rate.
- Below its usual rate an answer counts twice. Otherwise an outage, which serves nothing, would leave a route throttled for half a minute.

HAProxy 2.6 has three sticky counters, and all were in use. A watched request gives up the one for its key's bucket, and so is not sent to its owner.

| Option | Why not |
| --- | --- |
| Priorities in the plan, and a fixed bound on the sheddable requests in flight | The right bound depends on a route's own latency and on the number of proxies. Not built |
| A fixed small share for a greedy caller | A large customer would stay throttled for good after one overload. Not built |
| A quota from refusals alone | A gateway holds a request for up to 3 s before it refuses, which is too late for a control loop. Not built |
| Leave it to the gateway to tell who is greedy | A throttled caller no longer looks greedy, and would grow until the load was two and a half times the usual. Not built |
| Let the proxy's word put the line into shedding | Any client behind another proxy could then pause rollouts. The word now changes only the marks |
| Measure the queue against the line's usual delay | That rises by 5 ms a second while nothing waits, so it would swallow the queue. The line now remembers its delay and rate from when the throttle began |

## Measured

    bench/rig/rig workloads/larkspur-atomic.json --packet-us 80 --memory-scale 0.05 --machines 2 --room 4 --crowd --haproxy --steady 22 --rollout 75 --surge search:3

These are single runs on five cores of a busy host. The p99 is a booking's, in the median second.

| The rule | Crowd | Steady p99, ms | In the crowd | Failures outside the crowd's route | The rollout's cut, s |
| --- | --- | --- | --- | --- | --- |
| Eight times what is served | Searches | 21 | 164 | 20 | 79, after the crowd |
| A quarter more, from a queue of 5 ms | Searches | 32 | 77 | 0 | 28 |
| An eighth more, from 2 ms, less half of the marks | Searches | 20 | 42 | 0 | 19 |
| The same | One customer | 29 | 41 | 0 | 23 |

The second row swung between an idle and a full fleet every two seconds.

## At full size

These are the checks as `.ci/faults` has them, with four machines, two at a time on a quiet 32-core host. The final rule takes off all the marked answers, up to a half. No booking failed, nor did anything that the trial does not excuse.

| Crowd, seed | Steady p99, ms | In the crowd | Ratio | Others' requests shed | The rollout's cut, s |
| --- | --- | --- | --- | --- | --- |
| Searches, 1 | 21 | 27 | 1.3 | 104 | 22 |
| Searches, 12 | 26 | 39 | 1.5 | 122 | 22 |
| One customer, 1 | 26 | 62 | **2.3** | 5,110 | 52 |
| One customer, 12 | 24 | 33 | 1.4 | 0 | 21 |

In the run that failed, the p99 stayed at 100 to 200 ms for the crowd's first 28 s, and was then 30 to 60. We did not trace it. Others' quotes or the like were refused meanwhile, and their clients retry at once.
Our guess is that those retries outnumbered the greedy customer, so that gateways no longer marked it. A caller that is throttled on one route could then be watched on all.

## What is still weak

- A tester's greedy caller was cut to a third of what had been served, and had regained most of that only 10 s later.
- The crowd's first second or two reach the machines, since throttling begins with a refusal. A booking's worst second had a p99 of 170 to 960 ms.
- A crowd on a route with no priority, from many callers, is still met only by the bound of eight times.
- The throttle refuses at random, so the usual users of a crowded route fare no better than the crowd.
