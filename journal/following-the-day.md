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
