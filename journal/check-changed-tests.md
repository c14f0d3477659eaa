# Tests that changed after v0.7.0

These verdicts are model-labelled. A model that wrote none of the changes read every change to an existing test, simulation or script between
31b38d3b and ab91f41c, with the reasons given. It ran only what this page says that it ran. No seed or count of seeds was changed.

## Weaker, or eased

| Test | Change | Verdict |
| --- | --- | --- |
| `TestRepliesDroppedBehindAProxyThatRetries` | A repeat had to succeed at once, and may now be refused as overload 100 times | Weaker, so the change was taken back |
| `TestTheUnreadRestOfABodyIsNotARequest` | It no longer requires `Connection: close`, which only proxies now get | **It was weaker**: a mutant that hid the header from proxies passed the package. `TestAProxyIsToldThatAnUnreadBodyEndsItsConnection` now catches that. One without the close in `endStream` still passes the package |
| `TestOnlySaturatedGatewaysAreSparedTheirExcess` | Ten clients in place of one | An easier workload. It has been put back |
| `TestHandlersBehaveAsUnderNetHTTP` | No refusal is excused, but cases that leave or half-close run alone | A stricter check on a **lighter workload** |
| `TestUpgradeOpensEarlierDisks` | The previous command need not refuse a store backup | Right, since that format has not changed. But it no longer tries that command's restore at all |

## Another rule, checked as strictly

| Test | Verdict |
| --- | --- |
| The rollout simulation | A version may leave before the floor passes it, if that is logged and none of its requests runs. Two mutants that depart early failed, at seeds 12 and 764. The fence of one version is acknowledged at once and not judged: a mutant without it passed 5,000 seeds, and failed `TestABadBuildIsFencedWhateverAnOlderVersionStillDoes` |
| `TestAReplacedReplicaDoesNotBlockARestore` | Stricter, since the restore must now succeed. Its ten added writes make the replica a used one, as in the bug. One that never saw a commit is no longer covered |
| `TestABadReleaseIsRolledBack`, and the tests of carried settings | They require exact settings where they required the old text or a refusal. A removed entry rightly stays removed |
| `TestPruningKeepsJustWhatTheRetentionNeeds`, and the tests of kept states | They required the deletions that were the bugs. `TestALostShardAgesTheBackupAndHoldsBackItsPruning` has the silent shard |
| `TestAServerThatLooksReplacedKeepsTheOnlyCopy` | It accepts the loss first, and asserts the same |
| `TestAnErrorGivesWayToAnUnknownOutcome`, and the tests of a stream's last message | More answers must be unknown. The latter detach their write, or every answer would be unknown and the message would go untested |
| Restores of a file in tests, and in seven scripts that show former bugs | Only `--accept-data-loss` is added. Three scripts could pass by the refusal alone, so only a run with the flag counts. Another test requires the refusal |
| The script old-disks-spoil-backup | Outdated, since the shard now stops. `TestAShardThatReturnsWithOldDisksBeginsAnotherChain` requires more of the backup, with one server in place of three |
| Upgrades | They begin from v0.7.0. The checks of working beside v0.6.0 servers are gone, and those servers must be refused. Its disks and backups must still open |

## Stricter, or the same

`TestOtherGoroutinesShareTheOuterContextWhileABodyRuns` forces its overlap. `TestReplicasThatLeakAreReplacedInTurn` grows gradually. `TestLayouts` excuses fewer
fenced writes. `TestEveryStepIsSafeAndTheMoveEnds` skips nothing. `TestProcessRestartedOnAnotherVersionsPort` requires both ports to be swapped. The audit's network
faults last no less than before. No expected failure may pass unseen. The transactions have two more mutants.

`TestAnUpdateGetsItsTurnAmongTransactions` keeps its limits, and has a slow twin that covers what its former run in real time met by chance.

`TestALostCallDoesNotWaitForTheLinksNextUseOnceItHasTimedOut` repeats its set-up if the call was answered, and so never lost. Its 200 ms are the same, and its
check that the lost call arrives gets no second try.

The other changes add cases, or fit a fixture to a new signature or rule, and keep their assertions.

## Tests that changed after ab91f41c

These verdicts are model-labelled too. Another model, which wrote none of the changes, read every change to an existing test, workload or script
from ab91f41c to 937129c2. No fault test's limit or seed was changed. Every sabotage patch applies, but none was run.

### Weaker, and made strict again

| Test | What it lost | Remedy |
| --- | --- | --- |
| `TestTheManagersSpeakForAServerThatIsSilentWhenItsDatabaseGoesBack` | It asked for refusals at once, when a starting server refuses whatever the rule | It now also tries for longer than any lease |
| `TestASteadyRateStaysSteadyAfterAChangeOfLeader` | It tells the meter which report is the first, so nothing checked the manager's choice | `TestANewLeaderTakesNoRateFromANodesFirstReport`, which failed for a mutant that counts that report |
| `TestAnIndexIsFilledAgainOnceAnEnumIsRespelled` | It expects a refill at every deploy, which is the new rule. So nothing showed that an enum can keep its index | `TestAnIndexOfAStableEnumIsNotFilledAgain` |

### Eased

| Test | Change | Verdict |
| --- | --- | --- |
| The sabotage `no-sync` | A shard that stops as having gone back in time counts as catching it | The old rule was outdated, since the shard may stop before a client sees the loss. The test must still fail. But this patch no longer shows that the clients' check notices lost writes |
| The tests of automatic rollbacks, and the audit's flaky build | They add a text, or use a flag, where they replaced a text | The old ones required the bug, since a replaced text may be a key. Their former kinds of input must now be refused, and then rolled back by hand. **The product does less:** such a bad release serves until an operator acts |
| `TestAReaderTestifiesForAWriterThatHasGone` | Its last write may be tried again | Right, since a write may be in doubt as a generation begins. Testimony that still counted would stop the shard for good |
| `TestManyClientsThatConnectAtOnceAreNotRefused` | Four cases in place of 25, to save time | It keeps the seed and both jitters that showed the bug. Its clock is simulated, and it passed 100 runs at each of 1, 3 and 14 threads |

### Another rule, checked as strictly

| Test | Verdict |
| --- | --- |
| `TestAnHonestRetryIsReplayedHoweverItTravels` | It required the bug for an undeclared header. Another test requires that header to be refused |
| `TestTwoHostsThatRedirectToEachOtherEachRunOnce` | It uses 308. `TestAKeyedPutRunsOnceAcrossHosts` requires one run after a 307 |
| `TestUpdatesAndBlindWritesSideBySideCommit` | A `Put` after other goroutines' `Update`s must now fail, since it may hold one's result. Blind writes side by side must still commit. `TestAReadAfterAPutMakesNoTurn` requires the refusal of the last `Put` without its new read |
| `TestServersThatAreCutApartDoNotServeTwoDatabases` | Either database may win, since neither lacks a write. The other must answer no read and confirm no write, which is stricter |
| `TestACopyOfTheClusterThatKeepsItsStoresNumberHidesNoInstant` | Its writers take turns as shippers do. `TestATwinOfTheStoreLeavesTheBackupToTheOriginal` has real servers |
| `TestTheFirstSecondsOfAnAddedShardCanBeRestored` | It moved to the managers, and checks every 10 ms in place of one instant |
| Restores at new addresses | They add `--take-over`, and one requires the refusal without it |
| `TestGatewaysHearLateFromFollowers` | The old one wrongly took the leader for fixed. Its faults and limits are the same, and hit the true followers |
| `TestAStaleReminderDoesNotVouchForOldDisks` | The first form was wrong: its servers stopped one by one, so the third could take the lead while one still had a fresh reminder to lend. It failed once in this review. They now stop before the wait |
| The other tests of reminders | Reminders repeat, as the managers' do. Their writers leave, so only the managers can stop the shard |
| Tests of working beside v0.6.0 | Two tests and four rows went with their code. `TestALinkUsesNoServerOfAnotherShard` keeps "another store" in today's form |

The other changes add cases, turn an expected failure into an ordinary test, or fit a fixture to a new signature, and keep their assertions.

### A tester's changes to its checker of clients' records

- **A conflict of a `TakeOrAbort` beside a `Give` is no bug.** A shortage is a read of the counter, and a `Give` that commits first may end it. Without the abort the counter would be falsely short.
  In three records, 21 answers needed this excuse, and each counter could have been short then. The excuse as written does not ask for that, so it is wider than it should be.
- **Twenty steps that missed a sibling's write showed a bug.** A call that was already running in another process did not see a `Put` or `Give` that had returned, and the transaction committed.
  A small program showed that 50 times of 50 for each, and never with `Flush` or with the write before the call. Since f4ac9de0 the program passes.

### New tests

The same model read the tests that were added after 2ea813d7, for ways to fail by chance. It ran the doubtful ones on three busy cores, most of them 20 times,
and some slow ones fewer. Only the first form of the stale reminder's test failed. `TestGuideWithTheUnitsRestrictionsAndEachProxy` skips without root and mount namespaces, even in CI,
and `TestProcessOneSaysWhatKilledItsServer` skips without user namespaces.

## Tests that changed after 937129c2

These verdicts are model-labelled too. A third model, which wrote none of the fixes, read every change to a test, workload, patch or script from 937129c2 to 5321436a,
and the changes to the README and the manual. No seed was changed, and no skip was added. Every sabotage patch applies, but none was run.
It ran only a few single tests, and no mutant. It proposed the remedies below itself, and the tests' authors applied most of them.

### Weaker, and made stricter again

| Test | What it lost | Remedy, and what is still eased |
| --- | --- | --- |
| `TestPostgresCancelledWaitIsNotSuccess` | It repeated its write after any error that took 10 s, without limit. So a write that stayed stuck after a quick failover passed | It repeats once, only after an unknown outcome, and only if the shard had not served for 2 s by then. The first form wrongly required a failover within 10 s. The new one passed with 13 s added to the failover |
| `TestAMachineThatIsFarBehindLetsInAlmostNoConnection` | The port now limits a rate, so the test needed a rate of dials. But it judged nothing in the first second, and required no least time of throttling afterwards | It judges from 100 ms on, and requires 0.5 s. **It is still weaker:** the first form required 99% to be ignored at once, and 1 s. The port ignores 98.3% in its first 100 ms, and throttles for 0.68 s |
| The seven tests of turns at a backup's target | They went with their mechanism. Two orders of events had no successor: managers that are restored over a living store beside a rehearsal, and a shard that returns to its former disks | Both are in `histories_return_test.go`, and passed 20 times under the race detector. `--take-over` no longer evicts a cluster from the target, so that test has no successor |

### Another rule, checked as strictly

| Test | Verdict |
| --- | --- |
| `TestATwinOfTheStoreHidesNothingOfTheOriginal` | It requires both histories to restore, where the twin had to stop. It counts their records, where it compared the original's contents |
| `TestOnlyAVersionThatCannotYetWriteIsStopped`, and `TestAVersionIsInTheIdleClassOnlyWhileItCanWait` | They required the pauses that were the bug. For a closing version, the latter now reads the supervisor's list and not the kernel's class |
| `TestOnlyBuildsWithOneEditionOfTheMethodsShareAnIndex` | It replaces the test of a rollback past changed methods, and tries more orders |
| `TestAnIndexTakesOnlyMethodsThatItCanRelyOn` | It uses a library's UUID in place of an array type of its own. **The product does less:** an index by such a type is filled at each deploy, unless it has `StableMethods` |
| `TestOldDisksDoNotServeWhileTheirOnlyWitnessIsCutOff` | It is an ordinary test now, with the real keeper. Its writer closes, in place of being cut off |
| `TestANewClientUsesNoServerThatHasGoneBackToThePreviousRelease` | It is an ordinary test now. It hands the client the upgraded shards itself, so it does not show that orders carry them |
| The store's stand-in for the managers | It ends a shard's doubt at once, as managers do if no machine objects. So a shard that must stop still has to notice the loss itself |

The sabotage `no-sync` must again be caught by the clients' check. Tests that lack root, a namespace or a capability now fail in CI, including the two that are named above.
The other changes add cases, turn an expected failure into an ordinary test, move a package, or fit a fixture to a new signature, and keep their assertions.

### New tests and expected failures

- The expected failure for a diverged standby gave only the reports of a sound one, so it showed nothing. It was deleted, and **that open bug has no test**.
- `TestAScansWaitsForLocksDoNotAddUp` and `TestAModulesFirstFailureRefusesNoGoroutineOfAnEarlierCall` took any error for their bugs. Each now accepts only its own.
- `TestTheLeaderPrintsNoArgumentOfACommand` would have passed if it had found no file. It now has to find the command.
- `TestAGatewaysDeathInMidUploadRunsNothingTwice` became an expected failure for HAProxy when its fix was taken back. It needs a race, and tries up to 1,000 times.
- `TestAnOlderProgramUsesNoServerThatHasGoneBackToThePreviousRelease` and `TestManyClientsThatConnectAtOnceByTLSAreNotRefused` use stand-ins. Neither runs an older program or TLS.

### Promises that were narrowed

| Page | Change | In the known issues |
| --- | --- | --- |
| Idempotency | Work with another context than the request's may run twice after a redirect | Yes |
| Operations | A large upload without a key may run twice behind HAProxy | Yes |
| Data | A scan's waits for locks add up | Yes |
| Store | Restored managers do not wait for a machine that joined after their backup | Yes |
| Store | A restarted shard waits for silent machines, which is the cost of a fix | Under the limits |
| Rollouts | A closing version is no longer held to the CPU budget, which is the cost of a fix. The figures for rollouts are older than that | No |
| Continuous backup | A contested target is not pruned, and a restore may need `--history`, which are costs of a fix | No |
| Transactions | An `Update` that changes nothing may still write. A write that meets a lock may abort its transaction if a call beside it uses the same key | No |
| Limits | A chunked stream to an HTTP/1 client keeps its connection when descriptors are short | No |

## Tests that changed after 5321436a

This is a model's review. A model that wrote none of the changes read every change to an existing test from 5321436a to e5dffa3d, and those to the manual from b297cf90.
It ran no test. No test was deleted, no seed or CI script was changed, and no skip was added. `TestACloneOfOnlyAShardThatIsDownIsNoPartOfTheOriginal` is a new expected failure, and is in the known issues.

| Test | Verdict |
| --- | --- |
| `TestAStandbyThatNeverClosesIsWaitedForOnce`, and `TestARetiredVersionThatIsStuckHoldsUpNoLaterOne` | **Eased in timing.** They allow a hung version 124 s, where they allowed 95 s. The managers' own limit rose from 91 s to 120 s, as a recorded cost of the late `Close`, so the slack is still 4 s |
| `TestALeakedCallSkipsNoStepOfAStop` | Another rule, checked more strictly: seven cases for three, and each step's second. A stop now gives up on a live call. The test supplies its own `outOfTime`, so it does not check the real rule for when |
| Seven tests of contested targets in `histories_test.go` and `histories_return_test.go` | Another rule, as strict. They require a refusal without a name, and then the same chains and instants by name |
| `TestShardsThatACopyAddsOrRemovesAreNoPartOfTheOriginal`, and `TestAContestedBackupIsAProblemAndGoesOnUnpruned` | The same assertions, but by name. **They no longer check a choice without a name**, and should require its refusal |
| The fixture `site.ship` | It now notes a tenure, as servers do. So its tests no longer cover shipped chains without one, as an earlier release wrote them |
| The handlers' case "read deadline" | As strict about the deadline. It answers 400 for 408, which the gateway now rewrites. `TestAHandlersStatusHasNoClientRepeatAnUnkeyedWrite` checks that |
| `TestAShardKeepsItsBackupBesideASnapshotThatShipsFirst` | Stricter, by one assertion |
| `TestAPanelWaitsForEveryProcessThatRuns`, and `TestTheMapFollowsAShardWhileTheManagersDisksAreFull` | As strict. Their setup moved into a function |

The other changes only add tests or a comment.

### Promises that were weakened

| Page | Change |
| --- | --- |
| Programming (MOD-3) | `Close` no longer always follows its module's last call. It may run beside work that hangs |
| Limits (LIM-5), and Containers | A stopping process may take 30 s more than its 90 s. A container needs six and a half minutes of grace, where it needed six |
| Limits (LIM-8) | A replaced process is killed 150 s after the longest `Timeout`, where the page said 10 s. **Only 30 s of that is the fix's cost.** The code already allowed 120 s, so the rest fits the promise to the code |
| Continuous backup | Every contested target needs `--history`. Confirming a restored plan needs a leader that has run since before the loss. A history ends where a clone took over a shard that is down, until that returns |
| HTTP | A handler's 408, 417 or 421 becomes 400 for a request that has no key and is no `GET` or `HEAD` |
| Limits | When descriptors are short, the request that follows a chunked stream on its connection is refused. That replaces the exception by which the connection was kept |
