# A fleet that follows the day

**The problem.** An autoscaler that followed `placewell_machines_needed` could shrink the fleet until a module had no home. A rolling replacement failed every request for 33 s if a module took 100 s to open.

## The number

It was the larger of a figure for CPU and the modules' memory over the machines'. The second is now the least fleet on which the planner's packer finds a layout, for each zone that may be lost. Each class of machine keeps its share of a zone,
rounded down, and the rest count as the weakest class, since an autoscaler may keep any. A search that fails takes tens of milliseconds, so the result is kept until the rules change.

**The first day that we ran went from 12 machines to 90 in 82 s.** Machines that join use their CPU to open modules. That raised the number, which added more. In the planner's simulation, twelve that joined twelve doubled it.
Their CPU also went into the fitted cost of a call, which rose by 45%. Now a joining machine's reports are not used for that. While any machine is changing, or a rollout runs, the number goes by the counted requests, times what those cost when the fleet was last at rest.

## Readiness

| Option | Verdict |
| --- | --- |
| A node is healthy once all its modules are open | After a power cut, one slow module would keep every gateway from the proxies, and one that cannot open would do so for good. Not built |
| The same, at every move | A regrouping would take many gateways out at once. Not built |
| **Only after its start, and only for modules that a settled machine runs** | Kept. The manager works it out afresh in each pass, and the node remembers that it has been ready |

An old node waits for as long as some module of its own is opening elsewhere. If that never opens, it keeps the only working copy until a second signal.

The script that showed the outage replaces three nodes in turn within 235 s. That now takes 300 s by design, so it runs out of time with no verdict. We ran it with all three old nodes stopped at once, which is harsher:
they waited 100 s, and 0 of 1,181 requests failed.

## A day

    go test -C e2e -tags scenarios ./scenario -run None -bench ADay -benchtime 1x -timeout 30m -day 7m

Larkspur runs behind HAProxy, and its load follows a cosine from 0.3 of peak to 1 and back, with four rollouts. The autoscaler keeps the number's highest value of the last twenty-fourth of the day. All machines share one host's loopback,
and each is told that it has a part of a core. The trial's clients retry, and it checks every answer. Each column is one run.

| | 32 cores | 4 cores of a busy host |
| --- | --- | --- |
| Requests a second at noon, and each machine's cores | 8,000 and 0.5 | 1,200 and 0.2 |
| Requests not done | 0 of 2,280,489 | 0 of 342,385 |
| Machines at the least, on average and at the most | 15, 35.3, 66 | 9, 18.7, 27 |
| Saved against a fixed fleet of that most | 46% | 31% |
| Machines that noon took, apart from a spike | 42 to 48 | 24 to 27 |
| Saved against a fixed fleet of those | 16 to 26% | 22 to 31% |

**The first saving flatters.** Just after noon the number leapt from 42 to 66, and it took 50 s to come back. We did not find out why; it was half a minute after a rollout had ended, and just after a scale-in.
A fixed fleet would be sized without that spike, so the goal of a quarter is met only narrowly, if at all. The last row counts the spike's cost against the autoscaler.

## The spikes, and a kind that leaves whole

The planner's simulation runs a day in five seconds ([the patch](patches/proxy-lab.patch)), and showed the same spikes. The autoscaler stops its oldest machines, which are mostly of one kind. That kind is then two to four times as busy as the mean,
and the number multiplied the whole fleet by that, although the planner mends it within a minute by moving a few machines. The number now takes the mean unevenness of five minutes. While the fleet would not survive, it asks for at least one more machine in each zone.

When a whole kind left, its modules got the two replicas of any repair, and up to half of all requests failed for up to 14 s. Machines of the least busy kinds now take the places of those that drain, and those serve until then.

Each cell has five to eight seeds. The saving is against the median fleet at noon, which leaves out the spikes.

| Machines at noon | | Before | The mean unevenness | Drained kinds are refilled too |
| --- | --- | --- | --- | --- |
| About 30 | Saved | 13 to 25% | 23 to 28% | 28 to 32% |
| | The most traffic that failed in a day, s | 0 | 3.0 | 0.07 |
| About 54 | Saved | 17 to 27% | 26 to 29% | 27 to 30% |
| | The most traffic that failed in a day, s | 0.29 | 0.29 | 0.11 |

The smaller fleets of the middle column lose a whole kind more often. The last column's planner also had other changes, with which the middle one saved 26 to 30%. A simulated request is never retried. The one failure of the last column that we traced came from a scale-in during a regrouping.

A cap on the unevenness of the moment saved 16 to 33%, and left the fleet unable to spare a zone twice as often. A constant of 1.3 did as well as the mean, but would never learn of a hot key.

These days ran on real processes, on five cores of a busy host, with `-day 7m -day-peak 1200 -day-cores 0.2`. No request failed in any.

| | Before | Now | Now, again |
| --- | --- | --- | --- |
| Machines on average, and at the most | 25.8, 42 | 15.6, 18 | 16.7, 24 |
| The largest single step up | 18, at night | 3 | 3 |
| Saved against that most | 39%, or 22% against noon's 33 | **13%** | 30% |

Our own tests shared the cores with the first run, so its sizes do not compare. In the second, the night took 12 machines and noon 18. Such a fleet cannot save a quarter: a step is three machines, and the modules need nine.
A day with the larger fleet of the first table has not been run again.
