# Checks of the long fault suites

## Before v0.9.0

A model that wrote none of the code ran the parts of `.ci/faults` that do not use the rig, on seven cores of a busy host. The findings are model-labelled.
Each cluster had cores of its own, as many as the script gives it. The parts ran once each, at three commits, so this is not a whole run of `.ci/faults`. No check found a wrong answer or lost data.

| Part | Commits | Result |
| --- | --- | --- |
| The full audit | b3920d80, 55d93b85, ad08ce33 | 51 of its 54 tests ran, with all 30 broken sites and 9 good ones. One failed. |
| The scenarios that `-short` skips or shortens, apart from those of upgrades and the pairs | 55d93b85, ad08ce33 | 21 of 25 ran. One failed. |
| The pairs of events | ad08ce33 | All 225 passed. Service returned by itself in 219, after at most 14.3 s. The others are pairs that may need an operator, and `status` said what to do. |
| The workloads for copied tables, disks, the leader, machines, managers, partial faults, processes, releases, restarts, sick and slow machines, stores and zones | b3920d80, 55d93b85 | All 13 passed. |
| `rollouts.json`, `copies` and `starved-shard` | b3920d80, 55d93b85 | All passed. |
| The model | b3920d80 | Its two searches of 5.1 million states found no error, and it caught all nine mutants. |

### What failed

| Test | Cause | Outcome |
| --- | --- | --- |
| `TestTasksThatAllFailRollTheirReleaseBack` | [A replica could find no tasks](bugs/replica-finds-no-tasks.md), so the judge called a bad build good. It failed in two runs of eight. | Fixed, and it then passed ten times in ten. |
| The two cases of `TestNodeLostWhileItHasAProcessStopped` for a drain | They waited for the node to stop a leaving process, which it [may no longer do](bugs/paused-close-loses-writes.md). | They now strike between two steps in which that process frees its memory, and fail if it is stopped. Each passed five times in five. |

The first guess for the second was that the judge's watch outlasted the test's ten seconds. The managers' log showed that the old version retired after three.
The deploy that [once outlasted the audit's 150 s](bugs/standby-waits-for-a-late-close.md) had been fixed, and its case passed.

### What did not run

| Part | Reason |
| --- | --- |
| The audit's three fleets of 51 machines | They run alone on ten cores. Two were started on two cores each by mistake, and were stopped after four minutes with no verdict. |
| The two scenarios of overload, and `faults-busy-links` | They need 15 cores. |
| `TestManyRollouts` | It takes half an hour. |
| `TestEachKindOfBadBuildIsUndone` and `TestEachKindOfGoodBuildStands` | Another model ran the first whole at b5dec6f1, and seven of the second's twelve kinds with one rollout each. Those passed. |
| `faults-short`, and the other scenarios | `.ci/run` has them. |

## Before v0.7.0

A model that wrote none of the code ran the tests that `-short` skips, from e571db3 on, on 7 to 16 cores of a busy host. The findings are model-labelled.
The parts ran separately and at different commits, so this is not a whole run of `.ci/faults`.

### What failed

| Test | Cause | Outcome |
| --- | --- | --- |
| All four power-loss scenarios | Replicas now copy their state by hard links, and the test's disk said that every file had one name. No cluster could start on it. | The disk counts links. All four pass. |
| `faults-releases` | [A moment without the store excused a bad release](bugs/moment-without-store-excuses-watch.md). | Fixed, and it passes. |
| The audit's "fails beside an old process" | [A retired version held up later rollouts](bugs/retired-stuck-version-holds-up-later-ones.md). It fails at v0.6.0 too. | Fixed. The test now awaits the deploy that meets the stuck version before it begins the next. |
| `TestShardLeaderLostWithEachFollower` | Three at once on shared cores were starved. Alone, one then [waited for an overload with no requests](bugs/idle-fleet-counts-as-overloaded.md). | Fixed. All three pass, one at a time on three cores. |
| `TestDatagramsOnAnOrdinaryMTU` | Its routes gave the client the address of each gateway in turn, and a retry with no credential must now keep its address. | The routes name one source. No check changed. |
| The bad build that "fails when renamed" | Its fault is a setting, which the first rollback now keeps. | It expects two rollbacks. Every case now checks which build serves in the end. |
| `faults-busy-links` | `.ci/faults` gave it three cores, where it collapsed. | It passed on ten, and now gets 15. The scenarios get three for each cluster, and not two. |
| `faults-processes` | It was not fixed then. See below. | It failed twice, and passed once. |

`faults-processes` kills modules 7, 12 and 14 s after it starts a deploy. A version that is killed twice on most machines within its watch
is [bad by rule](bugs/killed-for-memory-is-called-good.md), and the trial requires that this one stand. Both hold only if the cut comes before about 4 s, or after the first of those kills.
It came at 6.8 s and 6.9 s in the runs that failed, and at 12.2 s in the one that passed. v0.6.0 has the same rule, and passed once with a cut at 23 s.
The judge could not tell an operator's kill from the kernel's, and I changed neither the rule nor the workload. [A later change](bugs/outside-kills-roll-back-good-build.md) told the two apart.

### What passed

Every other long scenario and audit test that ran passed once, most of them before these fixes. So did the workloads for disks, the leader, machines, managers,
partial faults, restarts, sick and slow machines, stores and zones, and `rollouts.json`.

These did not run: the overload triggers, the upgrade tests, `faults-short`, the audit's two fleets of 51 machines, and its newest tests of zones.
`TestManyRollouts` ran with 20 rollouts and not 200. No request failed, but its check of the managers' growth did, since they keep 100 rollouts. So that run says nothing about leaks.

### The tests that were changed to make the checks fast

| Change | Verdict |
| --- | --- |
| The managers' tests in simulated time | No assertion changed. They have one thread, so they try fewer interleavings. |
| `TestReplicasThatLeakAreReplacedInTurn` | As strict, and it now requires that both first processes go. |
| `TestABookingSurvivesACrashBetweenAnyTwoSteps` | Looser: a booking that was lost after its crash would have been replaced unseen. It now fails if a replaced booking had reached its crash. |
| `TestAFieldThatIsAddedAgainOutlivesOldRequestsAndRollbacks` | Looser: one deploy was not judged. It is judged again, under steady requests. |
| `TestTheLogForAMemberThatGetsNowhereIsBounded` | Looser: the disk filled only while the slow member was down. A further case has it up. |
| `TestPostgresCancelledWaitIsNotSuccess`, the export's line and `hostIsStarved` | As strict. The last excuses less. |

The suspicion about growth in steps of 5% was right, and [that is fixed](bugs/growth-within-a-step-unreported.md).
