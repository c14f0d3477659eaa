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
