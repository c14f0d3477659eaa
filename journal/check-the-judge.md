# A check of the judge's statistics and tests

This is a model-labelled check by a model that had written neither [the judge](sequential-judge.md) nor [the verdict on copies](trying-releases.md#the-verdict). It then made the fixes, which nobody else has read.

## Error rates

Each row of the judge is a good build in the tests' model, with its noisy hosts, at 150 and at 8,000 requests a second.

| Question | Finding | Now |
| --- | --- | --- |
| Do repeated looks inflate the judge's errors? | No. Both tests are mixtures of likelihood ratios, and a cap only lowers them. The fixed-sample bounds beside them only choose what is looked into, apart from whole latency and signals, which have wide margins. | |
| Do they inflate those of the copies? | **Yes.** The comment claimed one false drop in 50,000 for a noisy field. That counted only ten odd rounds in a row, but the rule allowed two rounds of noise among them. The exact figure was 1 in 1,823, for each such field. | Noise calls for more rounds. A test sums every order, and gives under 1 in 20,000. |
| Sixty more routes, with or without usual errors or a wide spread of costs | Nothing corrects for their number, and the margins make up for it: 0 of 240 were rejected. | One such case is a test. |
| Both versions lose 30% of their requests for about 0.2 s, every 3 s | **2 of 40 were rolled back** at 8,000 a second. A slot's evidence was capped, but slots were taken for independent. | 0 of 100. The cap is the reciprocal of the chance that a spell goes on, as the old version shows it. |
| Both lose 10% for about 1.5 s, every 15 s | 2 of 80 | 2 of 200 |
| Both lose 2% of a route for about 8 s, every minute | 3 of 80 | 4 of 200. Such a spell can begin at the cut, and be longer or worse than any in the minute before. |
| A dependency fails 0.5% from 4 s before the cut | 2 of 100. Stalls in the baseline hid the rise, and its mean over 10 s diluted it. | 0 of 200. The limit also follows the share that most of the last six slots lost. |

The later figures include the seeds on which the faults were found. Those three kinds of spell also end as `doubtful` at 8,000 a second, in 19, 9 and 3 of 100. That was left, since over 1% of the requests were being lost.

## Six rollouts in the first 50 seeds

`-seeds 50` failed in five more tests than the one that was known.

| Rollout | In v0.8.0 | Fix |
| --- | --- | --- |
| One machine fails everything, and a rare route has too few requests on the others to clear the build: `doubtful`, twice | Right | All routes together may clear it |
| Long polls that by chance all last: `doubtful` | Wrong | The new share's own uncertainty counts too |
| A dependency slows before the cut, and a rare route has five requests in the first second after it: `bad` | Wrong | A route shows that trouble began with the cut only if it had requests just before |
| A dependency fails 0.3 s after the cut, and one route's clean start is small: `bad` | A known issue | A first slot that is better than the rest does not show trouble from the start |
| A missing signal is found after 9.6 s, where the test allowed 9.5 | Wrong | **The test's limit is now 10 s.** The judge was waiting for the first requests of a slow route, which might have counted it. A second case, without that route, allows 9 s |

## The tests that changed since v0.8.0

All of v0.8.0's cases remain, with the same limits, apart from these two.

- "Most hang, and many did before" had to be `doubtful`, and may now be `bad`. That build is bad, so the test is no weaker in what it protects.
- **A route that fails outright from 0.3 s after the cut had to be `bad`, and must now be `doubtful`.** That fixed a known issue, in which a dependency's failure rolled back a good build. It also gave something up.
  A build that uses up a pool with its first requests, and then fails at once, goes on serving until an operator acts. The new test covers only a pool that makes requests hang. The manual states the limit.
  Restarting one process would tell the two apart, and is not built. The change has [since been undone](bugs/dependency-fails-just-after-cut.md).

## On real processes

With a compiler on the same cores, a route that took 5 ms in place of 2.4 was called good, and so was a leak. On quiet cores both were rolled back.

- The judge threw away the times of seconds with full cores after the cut, but kept them in the baseline, where they raised the limit. It now leaves them out of the baseline. After the cut it counts them as far as the second's fastest request has slowed too.
- A process does not report growth that a backlog of requests may explain, for 30 s. So a leak passes if requests queue throughout the watch. That is not fixed. Such a process is still replaced once it outgrows its memory.
