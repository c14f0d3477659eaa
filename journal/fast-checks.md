# Fast checks

`.ci/run` took 1,397 s on 32 cores, since it ran 26 checks in series and most of them wait. The goal was 8 minutes, with nothing dropped or loosened.
The runs in the next section shared its host with other work, so its wall times are too long. CPU times are the better guide.

## Where the time went

The serial script's times for each step had not been kept. Three whole runs side by side measured them, at load averages of up to 160 to 190.
The first and third had empty build caches. Each ran a later commit, with more tests, and each had one or more failures, which are listed below or were fixed by their authors.

| check | first run, s | second run, s | third run, s | its CPU, s |
| --- | --- | --- | --- | --- |
| race | 490 | 512 | 583 | 3,527 |
| e2e | 347 | 408 | 489 | 742 |
| mutants | 104 | 117 | 148 | 468 |
| scenarios | 513 | 499 | 400 | 439 |
| install | 493 | 235 | 557 | 426 |
| upgrade | 490 | 203 | 268 | 424 |
| store-sim | 162 | 217 | 214 | 351 |
| upgrade-load | in upgrade | 199 | 226 | 307 |
| vet-darwin | 132 | 70 | 75 | 245 |
| audit | 107 | 84 | 92 | 183 |
| lint-root | 249 | 58 | 64 | 180 |
| lint-bench | 101 | 22 | 56 | 122 |
| consensus | 37 | 28 | 50 | 88 |
| trial | 73 | 68 | 68 | 84 |
| lint-port | 168 | 14 | 51 | 80 |
| lint-e2e | 128 | 20 | 25 | 69 |
| port | 47 | 45 | 82 | 66 |
| vet-bench | 88 | 3 | 38 | 65 |
| judge | 26 | 39 | 40 | 52 |
| rollout-sim | 87 | 19 | 38 | 45 |
| vet-root | 31 | 17 | 29 | 42 |
| vet-port | 51 | 1 | 33 | 36 |
| vet-e2e | 32 | 2 | 23 | 27 |
| bench | 13 | 11 | 15 | 21 |
| ledger | 4 | 5 | 10 | 9 |
| budgets | 2 | 6 | 3 | 3 |
| compiling first | 90 | 44 | 95 | |
| **in all** | **657** | **556** | **745** | 8,101 |

The race detector's run was the surprise. It is bound by CPU, and over a third of that is the planner's simulations, which take 135 s of CPU without the detector and over 1,100 s with it.

## On a quiet host

A fresh clone of 1a15672 passed every check in **421 s** on 32 cores, with an empty test cache and the dependencies already compiled. Ten passes in a row have not
been seen. The run on 2 cores was not tried, and the CPU times put it near 90 minutes.

A second run, of 18d5127, also took 421 s, and failed one test: the mutant whose leader does not wait for its disk was not caught. It shows only if a relay
wins a race with the second follower's disk, and one run of its test gave it ten proposals in which to do so. More runs alone were not enough: catching it took
from 5 to 68 s of them. The test now also forces that order, with one fast disk and overlapping writes, and six of six such mutants were caught within 6 s.
Each mutant may still have up to 100 runs.

`.ci/faults` had run whole at 792fdf8, in 1,618 s. The scenarios, the 200 rollouts and all 15 workloads passed. Two parts failed, and neither has been run again:

- `overload`, at `impatient:3`, with a goodput of 11%. That is [the retry storm](bugs/overload-feeds-itself.md). Its other three triggers passed.
- One test of the audit, `TestConnectionsAreCutWhileDatagramsPass`. It found no broken promise, but its 5 s cut of the TCP into a shard's leader met no packet, and the test
  fails a fault that shows nothing. All of that traffic may have gone as datagrams. The cause has not been confirmed.

## What changed

| change | what it gained by itself |
| --- | --- |
| The checks run side by side, each on cores of its own | 1,397 s became 657 s, at a load average of up to 180 |
| The managers' tests run in simulated time | The package takes about 30 s on one thread. No lease can lapse because the host is busy |
| The short scenarios run one to a core, and not two at once | Not measured alone. Two at once took 501 s and used under one core |
| The upgrade under load is a check of its own | 490 s became 199 s and 203 s side by side. The second run also had a warm build cache |
| The pure simulations' tests are parallel | `consensus` under the race detector went from 210 s to 85 s, and `rollout/sim` from 88 s to 32 s. The runs had different loads |
| Those tests run at a low priority | Not shown. Other work shared the cores, and so went ahead of them too: the planner's took 547 s in the third run, and 449 s in the second |

## Simulated time for the managers

Three things kept the managers out of a bubble of `testing/synctest`. Sockets are replaced by the store simulation's network, now `internal/testing/simnet`.
Leases are counted on the time since boot, which a bubble does not fake, so `clock.FollowPackageTime` switches that clock in tests. Disks stay real: time stands still during a sync.

**It costs something.** In Go 1.26 the race detector crashes if two threads run the timers of one bubble, so these tests have one thread. Under the detector they take 180 s of CPU,
one after another, where they used to wait side by side in about 100 s on ten cores. The 348 s that prompted this was probably measured on few cores. So on a large host the gain is reliability, and not speed.

Polling less often saved under a tenth, and was dropped. Two fifths of the CPU goes to TLS handshakes, and the largest part of those are the leader's polls of managers that the rig starts with no presence service.

## Options that lost

- **Leaving the pure simulations out of the race detector's run,** or compiling them without it. That would save about half of its CPU. But the first drops tests from the README's command,
  and the second hides a race between the manager's goroutines on a planner.
- **Letting the checks share all cores.** It packs better, since the real-process checks use about a third of the cores that they hold. But the product reads how busy its cores are, and those checks excuse no overload.
- **A process for each of the managers' tests.** It would use more cores, but it loses coverage, and tests that pass a directory from one simulation to the next would need another way.

One test excused refusals on a starved host, by comparing the host's load with the cores that it could use. With four cores of 32 that would have excused too much, so it now counts all of the host's.

## Tests that failed now and then

| test | cause |
| --- | --- |
| `TestAHalfReachableServerCostsOneShortWait` | [A fault of the product](bugs/deferred-reply-waits-two-probes.md) |
| `TestReplicasThatLeakAreReplacedInTurn` | [A race in the test](bugs/leak-test-chases-successors.md) |
| `TestABookingSurvivesACrashBetweenAnyTwoSteps` | The log has three crashes for four bookings. One was probably lost with the process before it, and so rightly stayed unknown. The test now sends another in its place |
| `TestAFieldThatIsAddedAgainOutlivesOldRequestsAndRollbacks` | In a slow deploy its polling passed for steady traffic, which the new version then lacked. That deploy is no longer judged |
| `TestPostgresCancelledWaitIsNotSuccess` | Not reproduced. No batch was tried, so the client probably could not find a server whose standby was already silent. It now connects first |
| `TestTheLogForAMemberThatGetsNowhereIsBounded` | It required that no copy remain, though a member that has waited long may get a new one, which takes no room. With a delay of 12 s it failed three times of three. The member is now down meanwhile. My first fix, which required only that no copy take room, passed with the product's rule removed |
| `TestTheLeadLeavesASlowServerAndFailsNothing` | **Not fixed.** It failed once at a load average of 160. A leader that uses under 0.05 cores counts as idle. At a load of 45 it used 0.10 to 0.14, so starvation is likely |

## Repeating the tests before v0.7.0

A model read the new tests and repeated them under the race detector, most of them 24 to 40 times, with 2 and with 14 threads and more processes than cores.
About 30 packages that use real time ran whole, two or three times each. The new scenarios ran 14 times. No new test failed, nor did those of eight packages when their process
was stopped at random for up to 300 ms. Three older ones did, and reading found two more causes.

| test | cause |
| --- | --- |
| `TestTheLimitsCountTheWorkOfAllModules` | It failed twice in three runs. Encoding half a million numbers took over the 5 s that a transaction may last. The values are now bytes of the same size |
| `TestAPausedProcessIsOfferedNoWork` | It failed once in three runs. The process obeyed an order between the signal and its stop. The test now waits until it has stopped |
| `TestAnUpdateGetsItsTurnAmongTransactions` | It failed once in two runs, and eight times of eight on one core, where a turn of 25 ms lapsed four times in five. It now runs in the store's simulation, and 20 updates must win within 80 tries, where they had a minute. In 240 runs they took 40 to 48, and without the product's rule none wins. My first two versions allowed each update two tries and then three. The product promises neither, since a try that loses between two locks earns no turn |
| `TestABusyPortIgnoresMostNewConnectionsUntilItCatchesUp`, `TestAPortTimesEachHandshake` | Not seen to fail. A stall of 250 ms would have passed for an ignored connection. They now ask the kernel whether it sent the first packet again |
| Any parallel test that uses `placewelltest` and Go's default HTTP client | [A fault of the product](bugs/ending-test-program-fails-another.md) |

One known chance remains. `TestAnAttemptThatHangsIsLostAndRepeatedOnlyAsAsked` needs one of about 90 polls to look for lost attempts, and each does so with a chance of a tenth.
By that count it fails once in 13,000 runs. It passed 340.

The planner's tests of zones spent nine tenths of their CPU on finding the first layouts. Those that began alike now copy one cluster, and the simulated machines keep their replicas in a slice.
Together these took the package from 183 s of CPU to 161 s without the race detector, in one run each on a shared host. They were not measured apart.
Of the 96 tests that were compared, 95 end with the same placement and latencies as before. The other takes its cases in a map's order, and so differs from run to run.

## The README's commands on two cores

Each ran once at b9754e94, in a fresh clone, with the dependencies already in Go's build cache. All passed. Memory is the peak of the anonymous memory of all processes, sampled each second.

| command | time | memory |
| --- | --- | --- |
| `up examples/hello`, until it serves | 38 s | 0.5 GiB |
| `up .` in a new module | 14 s | 0.2 GiB |
| The trial | 152 s | 1.7 GiB |
| `go test -race -count=1 -timeout 30m ./...` | 29 minutes, with about 3 minutes of other work on the same cores. The longest package was the planner's, at 811 s | 5.8 GiB |

Two whole runs of `.ci/run` shared their cores with other work. Their failures led to three fixes: of [the check of upgrades](bugs/upgrade-check-needs-a-warm-module-cache.md),
[a dropped peer's timeout](bugs/dropped-peer-keeps-its-long-timeout.md) and [a shard's founding](bugs/short-stall-fails-a-new-shard.md). Three more tests failed once each, and are **not fixed**.

| test | probable cause |
| --- | --- |
| `TestLoseAShardAndRestoreTheStore` | Requests were refused for overload before any fault. Its deploy took 16 s, against 1.4 s in a run alone, which passed |
| `TestRepliesDroppedBehindAProxyThatRetries` | Repeats were refused for overload, on hosts whose load was over 2. The test sends a first request again if that is refused, but not its repeat |
| `TestProcessRestartedOnAnotherVersionsPort` | In the same seconds, its steps were so slow that its partition outlasted the leases. It also restarts processes during that partition until their ports are swapped by chance, so a long run of bad luck would do the same |
