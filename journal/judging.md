# Judging a release

A build that answered 500 to everything served for ever: `deploy` exited 0, and `status` and the metrics counted its answers as `done`.
Promise 2 rules out a canary, so the two versions never serve side by side, and the usual method (compare them at the same time) is closed to us.
What is left is a comparison of before and after, in which anything else that changes near the cut is a confounder. We ranked the errors first:
taking back a good build at peak is worse than missing a subtle bad one, since an operator can still roll back in half a second.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| What tells a dependency from a build? | When the errors began. Gateways count runs and errors by the time of admission since their first request of the version, in doubling periods from 250 ms. A bad build fails from its first request | Using the rollback as the experiment, and rolling forward if it fails too: two more cuts during an outage, and it can flap. Timing by the reports' arrival: slow answers arrive after fast errors, so a late failure looks like an early one |
| Is a rollback judged? | Never | Its baseline would be the bad build, and a verdict against it has nowhere safe to go |
| A new leader | It inherits the baseline and green's counts from the log, written every 1 to 3 s during a rollout | Absolute thresholds with no baseline: they convict on a dependency that fails for both versions |
| An idle cluster | 2 s with no request ends the watch | Judging on after `deploy` has returned: nobody is there to see it, and a rollback would come minutes after a success |
| Latency | Three quarters of a route's requests, in every second, and not from queues | Any rule on p99. On one-core machines a good rollout's is several times the steady one |
| Crashes | Only exits with an error status | Deaths by signal: an operator's kill and the kernel's look the same, and the fault workloads kill through rollouts. So a build that runs out of memory is missed |
| A second plain `rollback` | Never goes further back: a repeat within a minute, an error after it | A window after which it goes back again. An operator who is paged five minutes after the runtime's own rollback would land on an older release |
| `rollback N` | N is the version to restore | Also reading a serving N as "undo N": someone who wants to stay on 2 while 3 starts would get 1 |

## What the model found

Only the first design and its corrections were run. The first judged each route alone. With 180 rollouts of each kind it rolled back good builds in 44 with a dependency
that failed 2 to 9 s after the cut, 19 with all troubles at once, 14 and 13 with a dependency that slowed after or before, 10 in overload, and 1 with one that failed before.
Nearly all were convictions by a rare or slow route, which has too few early requests to show a clean start. Three changes brought every one of those to 0 of 201:

- If any route shows an outside cause, the others must prove that they failed in their first second.
- A route under 5 requests a second is not judged on latency, and slowness that its queues explain does not count.
- A clean start needs a chance under 0.02, not 0.001. No bad build in the model escapes through it.

The same model chose these thresholds and measured them, so its zeros are optimistic. [Its output](runs/judge-model.txt) has every row.

## What real processes found

The model had no starting phase in which modules are missing. On real processes that phase counted as an outage, which excused the first 3 s after the cut,
and a build that failed everything served for 4.6 to 6 s. It is now 2.6 to 2.8 s.

The notes were logged at most every 10 s before a cut. A leader that was killed just after one left its successor none.

Then 200 good rollouts ran on five clusters, each pinned to two cores of a host at a load average of 50 to 150, with bursts and a fault at every second rollout.
46,143 of their 1,175,806 requests were not done, and some rollouts had a p99 of 9 s. None was rolled back, and no check was broken. In three of the runs
the generator fell behind, so their latencies mean nothing. How many of the 200 verdicts were `doubtful` was not recorded.

## The exact rules

These are as of ff403fc.

Each route is compared with the route of the same pattern, in the old version's worst 3 s of its last minute of traffic.

| sign | a version is bad if |
| --- | --- |
| errors: a 5xx answer, or the outcome `failed` or `unknown` | Their share is over twice the old one plus 1%, by more than chance allows, and stays so for 5 s. It takes 2 or 3 s if nearly all requests fail |
| crashes | Its processes exit with an error 3 times, on 2 machines or on the only one, plus twice for each such exit of the old version |
| latency | Three requests in four take over 3 times the old median plus 100 ms, for 8 s from the cut on. The route needs 5 requests a second |
| CPU | It is that slow for 20 s because of queues, and uses 2.5 times the CPU for each answer, with no more traffic |

Refusals, replays and requests whose client has left are not errors. A slower tail alone is never held against a version, since good rollouts have one too.

### What is excused

Rolling back a good build is the worse mistake, so these do not count against one:

| cause | how it is known | what is excused |
| --- | --- | --- |
| a machine is lost, silent or back; a process is killed by a signal | the leader sees it | ten times that machine's share of the requests, from 2 s before until 3 s after |
| the store is in trouble, or a module has no replica | the leader sees it | everything, for the same time |
| overload | queues or refusals are over twice what they were | errors in up to 90% of requests |
| a dependency that fails before the cut | the old version's requests fail too | the routes that it affects |
| a dependency that fails after the cut | the new version's first requests went well, and a bad build fails from its first | those routes, and others unless they failed at once |
| an old version that was worse | it failed over 1.5 times as large a share of all requests | everything |

A route that is new, or that had no requests, has nothing to be compared with. It is blamed only if nine in ten of all requests fail.
The leader logs its figures during a rollout, so a new leader goes on with them and begins the watch again.
