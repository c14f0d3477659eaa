# A replica that is slow with CPU to spare

**The problem.** A machine with a cold cache could serve 13 quotes a second, and was given 50. It had CPU to spare, so its weight stayed, and its calls kept finishing, so it was not [stalled](stalled-calls.md).
A fifth of all quotes timed out beside three idle machines. [HAProxy's second choice](proxy-routing.md) cured that only for requests that came straight from the proxy.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Callers compare the times of replicas | A gateway keeps its requests on its own machine, so it has no other times, and a call within a process has no router. Trying others now and then would add a hop to the p99 of every quick route |
| The manager lowers the weight | A weight moves a machine's every module, takes seconds, and does not reach a call within a process either |
| The process takes a number of calls in each tick | The calls would all begin just after a tick. Those shorter than a tick would be over before the next census, so the replica would look quick, be released, and be slow again |
| **The process compares itself with four others, and limits its calls under way (kept)** | It reuses the census, the reports and the refusal that stalled and failing replicas have. A refused call never started, so every router takes it elsewhere |

A call's time comes from Little's law, as the calls that are running over the rate at which they finish. So no call is timed, and waits for other modules and the store do not count.
A limited replica runs two calls at once, plus twice the others' mean. That is about what a balancer that counts connections gives it. It still gets calls to warm its cache with, and gets more as the others fill up.

**A wrong guess.** The limit first followed only the quick replicas. In the model, one of those took the whole overflow and fell behind, and was then left out of the mean, so the limit did not rise. Now all count.

**A fault that real machines showed.** A method that waits for 2 s was called slow in a regrouping. A new replica had calls under way and none finished yet, and one that was being drained had the reverse.
A replica now divides by the higher of the rates at which calls enter and finish, and reports to others by the lower. `TestReplicasAreNotLimitedWhenLongCallsMoveBetweenThem` failed before that.

**A refusal for slowness is only advice.** At first it was not, and [a key that was slow everywhere failed](bugs/slow-key-is-refused-everywhere.md).

## Measured

`TestASlowReplicaKeepsOnlyTheCallsThatItCanServe` offers one of three replicas three times what it can serve. For a local call, a remote one and a keyed one, it was limited after 1.2, 1.3 and 1.2 s, and none of 2,226 requests failed.
The calls that it had taken by then waited for up to 3.6 s.

## Limits

- Calls under 100 ms are never called slow, and neither are replicas with two calls or fewer under way.
- A replica that happens to have several long calls, while the others have only short ones, is limited until those end. A balancer that counts connections would do the same.
- A method that several routes call gets that room for each of them.
- Replicas that have served nothing for 10 s are no evidence, so they are not given a slow replica's calls.
