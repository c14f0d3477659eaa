# Replacing a process that only a restart can cure

**Problem.** A deadlock, leaked calls and leaked memory all end only with the process. A node that restarted its own sick process would act with every
other node, since replicas get the same traffic. A module that grew to 1,436 MiB under a limit of 256 was shown as 0.2 MiB, and both of its replicas crashed together.

## Turns

The process, or its node, says that it is sick. The leading manager gives the turns (`internal/manager/replace`), and the node drains and restarts the process.

| option | why not, or why |
| --- | --- |
| Each node waits a random time | It cannot know that the other replica is down, or that restarts do not help. |
| A lock in the store | The store is optional, and a stuck fleet may be waiting for it. |
| The planner moves the module away and back | That starts it twice, needs spare memory, and leaves the process alive. |
| Start the successor first | Two copies break `MaxReplicas`, and most processes exit within 2 s anyway. See [long requests](#long-requests). |
| Turns from the manager (kept) | It sees every replica. A node reports a turn until the successor runs, so a new leader needs no log. |

A process refuses calls from the signal on, and a refusal is sent elsewhere, so there is no wait for the callers' tables. `SIGQUIT` at the end of the drain was dropped:
a dump of 16,000 goroutines would push everything else out of the node's 1 MiB of log.

One replica of a module is replaced at a time, or one in twenty. In the tests' model, with every successor sick again at once, an hour brings at most 14 restarts on 3 machines and 75 on 600.
Memory at first had no such pauses, since a leak that waits is killed. But a size that is back at once and then steady was then restarted for ever. So only memory that is still growing goes ahead of them.

## Long requests

The drain was at first cut off after 70 s, or 2 s for a last replica, to keep turns short. That killed a request of 110 s on a route with a timeout of 10 minutes, and the replica that waited meanwhile
still grew to five times its threshold. A drain of the whole timeout alone would have made the second fault worse.

So a process that is still busy after 2 s gives up its slot, and finishes beside its successor in the memory that is kept for a second version. It takes no calls, so it has stopped growing. Where that is not
possible, the turn is long, and a replica that grows by half while it waits is replaced out of turn. Refused calls are a better end than the kernel's kill, which would take the long requests with it.

## Seeing growth

Once a second a process compares its live heap, its stacks and any new memory outside Go with the sizes at `open`. That takes 2 µs. Growth counts from 32 MiB, once three readings
and a fresh collection agree, so a burst of large requests is not growth.

- **Resident memory, read by the node,** would have needed nothing of the process. But it counts garbage, and the operator may have raised `GOGC`.
- **Memory outside Go** is what is resident beyond all that Go has ever mapped. Pages that Go has released are not taken off, since a huge page can keep them.
  At first it included what `open` had mapped, and the race detector's records. Either would have had a sound process replaced.
- **The module** comes from Go's sampled heap profile, by the innermost frame that is some module's code. An argument or a result that a module keeps was allocated by the codec, and is
  traced to nobody, unless the module has the process to itself. It is still seen, and the process is still replaced.

## Planning for it

The planner already revised a size that measured larger. Feeding growth into that would have let a leak push every other module off its machines, and then itself.
So growth is kept apart. Room is made only if every module keeps a second replica, the move can be completed, and a request's CPU rises by under 25%. The room is given up when machines are lost.

Larkspur ran on 8 nodes of one host, with `pricing` leaking 10 MiB/s in each replica for a minute. Four processes were replaced, one at a time, and none of 22,458 requests failed.
The planner also regrouped once, with 48 starts, when the leaking machines were 1.9 times as busy as the mean.

**Not tried.** On 600 machines, turns of 5% take 20 restarts' time to pass over the fleet. A leak that fills the second version's memory sooner than that still ends in kills.

## A panic in the planner

The first code that made room read the cost model's flows for one layout with the index of another. Its tests had no traffic, and so never reached that line. In an overload, waiting requests counted as growth,
and three leaders in a row panicked, which ended the leases. The line is mended and tested under traffic, and growth is not planned for during an overload. A planner's panic now restarts only the planner, from its last state, while the fleet keeps its plan.
