# Judging a release

Promise 2 rules out a canary, so the two versions never serve side by side. What is left is a comparison of before and after, in which anything
else that changes near the cut is a confounder. [The manual](../docs/judging.md) gives the present rules, and [a later entry](sequential-judge.md) the tests that replaced the fixed limits.

## The problem

The first judge (at 24081e0) counted finished requests by pattern, excused by a list, and took silence for health. On real processes it called
eight kinds of broken build good: those that hung, exited, renamed a failing route or had a job that panicked, and those that failed while the
leader was deaf or an old process lingered. It also rolled back good builds with a cold cache, a starved host or one machine without the store.
Its model had shown none of this, because the model had the same blind spots.

## Decisions

Only the chosen designs were built. The others were rejected by argument.

| question | chosen, and what it gains | rejected, and why |
| --- | --- | --- |
| How to see a request that has not ended | Cohorts of 500 ms by arrival, counted under the lock that a request takes anyway. This catches every kind of hang | A list of open requests, which the report would walk under the lock. A timer for each request |
| A route that is gone | The gateway matches its 404s against the old version's routes | Counting all 404s, which would blame a build for a scanner |
| A cold cache or a slow build | The trend of the mean, and whether any request is as fast as before | A longer wait, which leaves a slow build serving. The median, which does not move until half the requests hit |
| A starved host or a costly build | The nodes' own CPU, in all and for each request | The machine's CPU, which includes other programs |
| One machine without the store | The other gateways' requests, and its processes' word that they cannot reach a shard | The leader's view of the store, which is healthy |
| A dependency or a build | When the trouble began. After a clean start the verdict is `doubtful` | Using the rollback as the experiment, which makes two more cuts during an outage |
| Trouble that cannot be blamed | Status 3 | Status 0 with a warning, which no pipeline reads |
| An idle cluster | `untested` with status 0 after 3 s, and a notice later | Rolling back minutes after `deploy` has returned, when nobody is there to see it |
| Is a rollback judged? | Never | Its baseline would be the bad build |

### A dependency that fails near the cut

A dependency that fails just after the cut gives the same requests the same fates as a build that uses up a pool or takes a lock with its first
requests. One of the two must get the wrong verdict. Rolling a good build back costs a deploy, whereas leaving a broken one costs an outage, so
the judge rolls back. These are the model's verdicts on a good build, at 8,000 and 250,000 requests a second:

| the dependency fails | 24081e0 | now | why |
| --- | --- | --- | --- |
| 0.1 s before the cut | it stands | `doubtful` | The old version's last second shows failures that are too many for chance |
| 0.3 s after | it stands | **`bad`** | No cohort of 500 ms is clean. This is the cost of the rule |
| 1 s after | it stands | `doubtful` | The first cohort is clean, and has over ten requests for each machine |

One clean cohort is enough only before outright failures. A queue takes time to build up, so a costly build's first half second may go well.

## Measurements

Each cluster had three machines on one host, and up to 19 clusters shared four cores of it. Requests arrived at random. The program
(`e2e/scenario/testdata/moody`) had no standby, so each time below includes a cold start.

    go -C e2e test -tags scenarios ./scenario -v -run KindOfBad -bad-rates 1,2,20,100,1000 -parallel 8
    go -C e2e test -tags scenarios ./scenario -v -run KindOfGood -good-rollouts 36 -parallel 12 -timeout 2h

Seconds from the bad build's cut to the rollback's, one run each, at 8953c02 with one later change:

| the build | 1 a second | 2 | 20 | 100 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| fails | 8.1 | 5.9 | 3.3 | 3.4 | 3.6 |
| fails half | 30.5 | 13.0 | 4.4 | 4.4 | 4.8 |
| panics | 6.8 | 5.4 | 3.2 | 3.4 | 3.2 |
| fails while the leader is paused for 5 s | 9.2 | 7.8 | 7.2 | 7.0 | 6.1 |
| fails under a renamed wildcard | 4.7 | 4.8 | 3.8 | 3.0 | 2.7 |
| drops a route | 3.3 | 5.2 | 3.7 | 3.4 | 3.2 |
| answers 401 | 22.2 | 5.4 | 4.9 | 4.8 | 4.8 |
| hangs, with a timeout of 3 minutes | 17.0 | 7.0 | 7.5 | 6.5 | 6.8 |
| hangs, and clients give up after 1 s | 9.0 | 5.5 | 6.7 | 6.7 | 7.1 |
| hangs half (the first two are at b2dc6b9) | 42.2 | 12.6 | 6.4 | 6.3 | 6.8 |
| hangs after its response's head | 22.0 | 9.6 | 6.9 | 7.1 | 7.2 |
| deadlocks after one request | 16.6 | 11.7 | 6.9 | 6.5 | 7.0 |
| exits, where the old one failed 3% | 1.8 | 2.7 | 1.5 | 1.3 | 1.8 |
| is 300 ms slower | `doubtful` | 39.9 | 8.5 | 7.8 | 8.3 |
| counts no bookings | 25.0 | 19.9 | 8.3 | 8.2 | 8.2 |
| has a job that panics | 2.6 | 2.9 | 3.0 | 3.2 | 3.0 |

In an earlier run one rollback took 12.5 s, of which the cold start took 4.3 s.

At bdfc0ee, none of 266 good rollouts was rolled back: 263 were `good`, and 3 at 1 request a second were `untested`. They ran at 1 to 2,000
requests a second, and 20 had a cold cache, 20 a machine without the store, and 10 a paused leader. With 32 busy threads on the four cores,
none of 8 was rolled back, and one was `doubtful`.

A second series, at b2dc6b9, ran at a load average of up to 260. **It rolled back 2 of 186 good builds,** both at 2,000 requests a second on
clusters that were overloaded before the cut. The last two entries below are the changes that followed. The long series has not been repeated since.

## Wrong guesses

- "The old version failed more" withheld the rollback of a build that exited at once, because it had not yet failed a request. The old version
  must now have been worse by a tenth of all requests.
- A clean start excused a deadlock, since each process answered once. It now takes ten requests for each machine.
- The allowance for a small baseline also raised the bar for doubt, so a build that hung half of 1 or 2 requests a second was called good.
  Doubt and blame now have separate limits.
- Excusing overdue requests during congestion would have cleared a build that hangs on a busy host. Congestion now only lengthens the patience.
- Shed requests were excused only if replies showed a queue. They now count against a version only if it needs far more CPU.
- A signal fell on a starved host, probably because its processes reported late. A fall is now proof only if requests are not queueing.
- Any fall of a tenth in the mean latency was called a warm-up, so a build that was ten times slower for good passed after one dip.
  A fall now only keeps the watch open. The cost is that a cold cache of 1,500 keys is called good after 18 to 30 s in the model.
- "No worse" allowed twice the old share of losses, so a build that hung a third of a route was good after one that lost a quarter.
  Losing a fifth of a route now rules out `good`. The cost is status 3 for a good build on a host so starved that it sheds that much.
- The first form of that rule still passed a starved version that lost 85% of a route, probably because its machines also said that they
  had lost the store. That excuse now needs most machines to have the store, and ends at half of the requests. Three starved rollouts were then `doubtful`.
- Hung requests that were not yet overdue could pass for a recovery. A request that is waiting no longer counts toward one.

The model in `internal/manager/judge` chose the thresholds, so its results are optimistic. Only the model has run the judge
on a large fleet. CI runs three seeds of each case on each size of fleet. With 20 seeds, the model rolls back one good build, whose
errors lasted for its first 3 s on a route with 3 requests a second that take 2 s each. At peak and 20 requests a second, a build that fails
everything takes up to 14.6 s to be judged.

## A known fault counted twice

A machine lost the store 0.2 s before a cut, and so the old version lost 7 of its last requests. The judge took them for trouble that was rising, and called a build that failed every payment doubtful.
It already allows for a machine without the store in the new version's slots, so those slots are now left out of the baseline. In the model that alone took the rollbacks from 14 of 20 seeds to 20.
On real clusters, together with [a fix to diversions](stalled-calls.md#calls-that-all-fail), it took them from 2 of 8 to 12 of 12, and 6 of 6 good builds stood. The rollback still waits until the store is back.
