# Changed tests

A model that wrote none of the changes reviewed them. It read every hunk of a test, script or workload that lost a line between 24081e0 and 4051fee,
and most later changes to tests that were added in between. The runs shared a 32-core host with a load average of 100 to 200.

## Made strict again

| test | what it had come to accept | now |
| --- | --- | --- |
| `TestSheddingDoesNotOutlastAPartialOutage` | Nothing is shed, so it never saw shedding end | A new test sheds first. **It passed at 24081e0 and failed at 4051fee**, where shedding went on for 40 to 50 s. That [is now fixed](bugs/shedding-outlasts-overload.md) |
| `TestSheddingAgainstADelayEndsWithoutAnOutage` | No shedding at all | One case must shed, and the other must not |
| `TestOneModulesOutageDoesNotBlockARollback` | Any notice but one | Only the two about a shard's lead, which a starved host does raise |
| `TestProtocolsOverTLS` | Any error. That there is one is a deliberate change | Each protocol's own way to break a response off |
| "leaves a stream" | No keyed case. A keyed handler is meant to run on | A keyed event stream must end with its client |
| `TestTheStoreRefusesAJobsFormerHolder` | Any error after the run, and no job that moves | Both forms, and the error "taken over" |
| The booking example | Any customer's fare, and neither `persist` branch reached | Each customer's fare. Both branches have a test that fails without them |
| `TestANameIsTakenOnlyFromANodeWithNoLease` | A name taken 5 s early | Refused until the stretched lease ends |
| `TestBlueStaysUntilDrained` | A lease ten times as long, for a reason that holds | `TestADrainOutlastsItsLeases` has the short one, and excuses only a lapse that it saw |
| `TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced` | A healthy replica stopped in any other way | `TestOnlyTheProcessThatHangsIsStopped` compares process ids, with the planner frozen |
| `TestAWaiterIsRefusedLateAndClaimsNoKey` | A refused request that ran, and no waiter without a key | Both are checked |
| `TestALeaderSoonStopsAskingTheDatabaseForNewKeys` | One key in 32 | Every key |
| `TestAReaderKeepsItsMomentWhileRowsMoveToTheDatabase` | No write while a filter is built | It writes |
| `TestNonsenseFromANodeStopsNothing` | "Replaced" after any status that said leaving | Only right after one |

## Weaker, for a reason that holds

| test | reason |
| --- | --- |
| `TestADependencyThatFailsNearTheCut` | A good build is now rolled back if its dependency fails 0.3 s after the cut. That is [a real cost](judging.md#a-dependency-that-fails-near-the-cut) of catching a build that looks the same |
| `TestEachKindOfGoodBuildStands` | It allows `doubtful` only on a starved host or while a callee fails, and never a rollback |
| `TestAProcessThatHearsLateOfItsStandbyWritesNothing` | It raises the floor itself, since the store is now the fence. A mutant of the simulation shows that the manager raises it, and the audit checks the whole |
| `workloads/overload.json` | It went with its only user, a benchmark. `.ci/faults` has gained overload triggers |
| The five new skips | They are for a missing privilege or feature of the host, `-short`, and tests that `scripts/check-upgrade` runs |
| Tests of the store's proxy, `--prefer-lead`, the held byte, the old throttle, claimed uploads and members of v0.4.0 | They went with their mechanisms |

The other changes only follow a rename, a move or a deliberate change of behaviour, or are stricter. Each of the seven outside cases that do not pass has its verdict in [bugs](bugs).

## Changes after 4051fee

| test | what it had come to accept | now |
| --- | --- | --- |
| The gateway's rig | No `CallerHeader`, except in a few tests | The package's tests run without one, and then with one. Two that count on a key's two writes have none |
| `TestAKeyRunsOnceAcrossAChangeOfCallerHeader` | A key that had only been refused, and could not run after the change | **The restored check failed.** That [is now fixed](bugs/refused-key-is-unknown-after-new-caller-header.md) |
| `TestAWriteThatIsOvertakenByAChangeOfCallerHeaderRunsOnce` | Any outcomes | Both outcomes, for each write and each change. The attempt that loses used to be `refused` by a fence. It now gets the replay, or `unknown` if nothing proves it a retry, and the key has indeed run |
| The manager's tests of `CallerHeader` | No change back was refused | A deploy that adds or removes the header is refused, also with `--allow-breaking`, and so is a real rollback. A change needs no consent any more, on purpose |
| The store's `keysInUse.want` | Any refusal, for a minute | Only the refusal of a replay that has waited out its second for a PostgreSQL shard's word. To forbid that too would assert a speed |
| The replica tests' 2 s for an operator's question | 40 s, so nothing checked the limit | `TestAnOperatorSoonGivesUpOnMembersThatHang` checks the 2 s on a fake clock |
| The replica tests' 40 s in all | 40 s for each wait | It stays, since the sum [only measured the host](bugs/replica-tests-share-one-deadline.md). A hang still fails in 40 s |

## Changes after 85b9009

A model that wrote none of these changes reviewed them, up to 1efd564. The load average was between 10 and 90. No other model has checked its own edits.

| test | verdict |
| --- | --- |
| `TestModuleThatHangsOnOneMachineIsAvoidedAndReplaced` | **Restored.** The spin cases' second began later, so a late withdrawal passed. The old limit held in 12 runs of 12, once with only 0.35 s to spare. The delay on a starved host is [the product's, and is open](bugs/spin-test-fails-under-load.md) |
| `TestPostgresCrashAndPromotion`, `TestPostgresCrashBehindPgBouncer` | **Made strict again.** PostgreSQL's own slowness is rightly excused, but the standby's 5 s rest had gone too, so a client that gave up after 3 s passed. The rest is back, only an outage of over 8 s is excused, and that client fails both. Each passed 10 runs of 10 |
| `TestHandlersBehaveAsUnderNetHTTP` | **Made strict again, except on a starved host,** where a refusal is right. A gateway that refused one case in 50 for no reason passed. A case is now resent only at a load average of over four for each processor. With that gateway the test then ran past 100 s and was stopped, where it usually takes 22 s. It passed 3 runs of 3 without |
| travel/cycle_test.go | **Made strict again.** It had to leave synctest, but then read only the product's own capped count of its waits, so a tenfold wait passed. `TestAHeldMutexCostsOnePatience` catches that |
| `TestCutAndLostMachineInAnOverload` | Justified. The manual promises `good` for trouble that ends by itself. It fails with a judge that ignores its doubts |
| `TestFollowersCountDownToTheSameInstant` | Justified. The old one asserted a handshake's speed. It fails with a follower that drops the leader's refusal |
| `TestSchemaIsCheckedBeforeAnythingStarts` | Justified, by reading. No assertion changed, and none concerns the lease |
| `TestADryRunOfARollbackSaysWhatItDidNotCheck` | Justified. It went with its message. `TestADryRunShowsTheEarlierBinaryItsSettings` fails if the binary's answer is ignored |
| The fake binaries of v0.5.0 | Justified, by reading the source of v0.5.0. It too rejects the setting `?` unless the module takes a map, and accepts a file without the unknown setting |
| The tests of `CallerHeader`, the gateway's rig and budget, and `keysInUse.want` | As strict or stricter, by reading. The three more allocations apply only to the added run with a header |
| The tests of chains, URLs, carried settings, stalls, bindings, the codec and a shard's history, and two expected failures in state | Stricter, or they follow a signature, by reading |

## Weak checks

| check | now |
| --- | --- |
| A follower's wrong countdown | `TestGatewaysHearLateFromFollowers` pauses followers and gateways in step with each cut. It catches `countdown-keeps-blue` and `countdown-opens-green`. Random pauses caught the first only once in 8 cuts, and pauses timed by `status` missed it on a busy host, so it follows the leader's log and counts only the cuts that it hit |
| `late-cut` | Back on the workload with one cut, and caught in 3 runs of 3. `long-lease` and `stale-binary` no longer applied. The latter must now also turn off a process's check of its declarations |
| `Slot.Heap` | Compared again, and 20 runs of 20 passed. The one old failure is still unexplained |
| `TestServersTakeTurns` | It still retries, since a slow disk is no fault of the lock. But two commits must fill 1 s of that very wait, where any slow commit used to excuse two timeouts |
| The audit and a standby's writes | The second of slack is gone |

The audit still excuses a failure anywhere during a fault, and a paused `Job`'s overlap. The trial's `--strict` checks the first.

Another model read [the three tests that assumed an order](bugs/three-tests-fail-under-load.md) and [the trial's check of an overtaken deploy](bugs/trial-faults-an-overtaken-deploy.md).
It found each old test wrong, and three of the new ones looser than they had to be. Those were then tightened, along the lines that it proposed.

## Changes in 2c85ac9, aa2af42 and 937e6e4

A model that wrote none of these compared each test with its parent's and with 24081e0. No other model has checked the two tests that it added.

| test | verdict |
| --- | --- |
| `TestANewLeaderAwaitsTheModuleOfARestartingNode` | **Made strict again.** It had lost its control: that a machine which joins awaits the module if there is no election. `TestAMachineThatJoinsAwaitsTheModuleOfARestartingNode` asserts that, with one manager |
| `TestAWriteIsRefusedOnlyIfItCannotHaveArrived` | **Made strict again.** Its third write let the client take 4 s to give up, where 24081e0 allowed 2 s. `TestAClientSendsNothingToServersThatHaveBeenSilentForTwoSeconds` has the old sequence on a fake clock, and fails with a client that takes 2.5 s |
| `TestAbortWorksOnlyBeforeTheCut` | As strict. No assertion changed, and it still sleeps past the instant. It fails with a leader that does not lift the cap |
| `TestHandlersBehaveAsUnderNetHTTP` | **Looser than 24081e0 on a starved host, and left so.** There the manual allows the refusal, so to forbid it would assert the host's speed. Only a refusal for overload is resent, and the next answer is compared in full. Below a load average of four for each processor, nothing is resent |
| `TestNonsenseFromANodeStopsNothing` | Stricter than its parent, by reading. Beyond 24081e0 it accepts one "replaced" for each session that has said it is leaving, which is the right answer |
| `TestPostgresCrashAndPromotion`, `TestPostgresCrashBehindPgBouncer` | Stricter than their parents, by reading. They still excuse a timeout if PostgreSQL itself was out for over 8 s of a client's 10 s, which only the host decides |
| The spin cases, `TestAHeldMutexCostsOnePatience`, the trial's check of an overtaken deploy, and `TestOnlyADeployFailsWhenARollbackOvertakesIt` | Stricter than their parents, or new, by reading |

## Changes from a084c0c to 1765132

A model that wrote none of these read every test that lost a line, ran most of the old tests on the new code, and broke the product where a row says so.

| test | verdict |
| --- | --- |
| `TestAnUpKeepsWhatAnOldWriteDidNotRound`, `TestAnUpGivesNoElementWhatAnotherHad` | **Weaker, and the old expectations were right.** At 1765132 the untouched elements of a changed list are rounded, so 1600 g reads 1000 g. That is [an open bug](bugs/list-filled-from-previous-loses-untouched-detail.md), as in v0.5.0, and the price of [no longer pairing elements](bugs/numbered-list-swaps-derived-fields.md) |
| `TestADownThatDropsAFieldOfAListRefusesToChangeIt`, `TestADownThatIgnoresPreviousErasesNothing` | **Weaker, for a reason that holds.** Writes that remove, move or append an element used to succeed, and are now refused with the record intact. One old case took an edit for granted, which [looks just like a replacement](bugs/replaced-element-inherits-removed-field.md) |
| `TestAFirstAttemptThatIsCutAfterAMinuteIsRetried` | Justified. The retry after two minutes [could outlast a key](bugs/renewed-patience-outlasts-short-keep-keys.md). It fails with a bound of 70 s, and with one of three minutes |
| `TestEachOfManyBusyMutexesIsWaitedFor`, `TestAComparisonGivesUpOnTooManyBusyMutexes`, `TestCopyingAnErrorDoesNotWaitForItsOwnHold` | As strict, for the one clone that still takes a value's mutex. The first two fail if it takes none, and the second if it never gives up. An attempt to check the other clone as well failed, since that one does not read a struct with a lock at all |
| `TestAHeldMutexCostsOnePatience` | As strict. It still fails with a tenfold wait |
| `TestAValueIsReadOnlyOnceItsMutexIsFree` | Justified. The test that it replaced required [a read past a held mutex](bugs/error-copy-gives-up-on-values-mutex.md) |
| `TestAMapInTheMiddleOfAWriteIsLostAndEndsNothing` | **Weaker, for a reason that holds.** It lost a self-marshalling value whose map is written without its own mutex. That shape now ends the process, where the field used to be lost. The manual forbids it, and the clone that survived it [gave correct programs wrong values](bugs/error-copy-adds-element-to-locked-list.md) |
| `TestAFieldWithAChannelIsCopiedUnderTheErrorsMutex` | Justified. The old error had no mutex, so there was nothing to copy it under |
| The store's tests of losses and recovery, and `TestARestoredGiverListsOnlyTheSlotsThatItKeeps` | As strict. They now give a shard its map after a loss, as the managers [must](bugs/restored-giver-and-client-both-miss-a-shard.md). That wait hides nothing in `TestARecoveredShardServesNothingUntilTheOthersKnow`, which still fails if the shard withholds nothing |
| `TestRestoredManagersAwaitTheWordOfAMachineThatJoinedAfterTheBackup` | Stricter. It fails with managers that ignore unlisted machines |
| Six other expected failures, in state, travel, overload and the shards | Stricter, by reading, since each now asserts the right behaviour. `TestAnUpThatIgnoresPreviousErasesNothingInAnEditedElement` asserts a refusal |
| The tests of records, of a restarting node and of a recovered shard's confirmation | They follow a signature or gain a case, by reading |

Each new test ran 20 times with the race detector, on two cores beside a CPU load, and none failed. The two in midstep_test.go took 80 to 120 s there,
because their search for a name computed the map's spans at every try. It now does so once, and they take about 10 s.

## The last fixes before v0.7.0, up to 28f742b6

A model that wrote none of these read them, and broke the product where a row says so. Every verdict is model-labelled.
The tests that the signal of late handshakes replaced have [their own review](check-handshakes.md#the-changed-tests).

| test | verdict |
| --- | --- |
| `TestLayouts` | **Weaker, for a reason that holds,** by reading. A request that began before the episode may be fenced, and nothing checks that its version was retired. Every later request must still succeed, and no fenced write may appear |
| `TestRegularBurstsSeldomMeetASingleProcessor` | As strict. With 8 processors it could no longer fail. With 2 it fails if the wait between tries does not grow |
| `TestNoDescendantOfABodyCanUseTheOuterContext` | **Weaker, as its contract now is.** An older goroutine's write with the outer context is no longer refused, and misses the transaction. The manual says so |
| `TestALayoutThatIsOnlyKnownIsNotAPendingMove` | As strict. With 20 machines it still fails without its fix |
| `TestAnUpdateGetsItsTurnAmongTransactions` | Stricter in its bound, by reading. It no longer shows that a turn of 25 ms suffices in real time |
| `TestABusyPortIgnoresMostNewConnectionsUntilItCatchesUp`, `TestAPortTimesEachHandshake` | As strict, by reading. An ignored first packet is sent again, which they count |
| `TestTheLimitsCountTheWorkOfAllModules`, `TestAPausedProcessIsOfferedNoWork`, the planner's shared warm-ups, and the tests of TLS turns and a congested leader | As strict, by reading. No limit or expectation changed |
| `TestALeaderThatStarvesAFewMachinesGivesWay`, `TestAGapBetweenReadsIsLongWorkOnlyIfItUsedTheCPU` | Stricter, by reading |

It also read the fixes themselves, and found three incomplete. Each now has a test that failed first.

- The guard of a body's outer context [refused a method's worker for good](bugs/methods-worker-is-taken-for-a-body.md). A worker that the body itself starts is still refused that context for good, as the manual says.
- A request that had run [could still be told `refused`](bugs/overlapped-request-ran-but-was-refused.md), if the program had settled its key meanwhile.
- A schedule [still lost a time](bugs/schedule-drops-a-skipped-time.md) where the clocks skip other than one hour.

It found nothing in those of calls that overtake a write, tasks' admission and drain, revisions' offsets, the allocator's arenas, a bare majority's hand-over, or the hunt for locks.

`TestNewHolderDoesNotCommitItsOwnMove` changed after that review, and a model that did not write the change read it. It is as strict: twenty runs must still log the move and meet the same checks.
A seed whose move is never logged now only has to heal.

## Changes after 3ec4e7fd, up to 7778d56e

A model that wrote none of these read every test that lost a line. No test was removed. Every verdict is by reading, and is model-labelled.

| test | verdict |
| --- | --- |
| `TestOtherGoroutinesShareTheOuterContextWhileABodyRuns` | **Weaker, as its contract now is.** Its body waited for the other goroutine, which is [now refused](outer-context.md). It no longer forces the two to overlap. `TestWorkersThatShareAContextWaitOnlyForTheBodiesThatAreOpen` does, for writes and transactions but not for calls |
| `TestAnOverloadedRecordGoesOnCommitting`, `TestEveryAuditBesideTransfersFindsTheWholeSum` | As strict. `state.Outside` keeps their transactions side by side |
| `TestADrainDoesNotWaitForAModuleThatIsShortOfReplicas` | Stricter. Its old seeds are now asserted by `TestADrainingMachineIsTheFirstToGiveUpAModule`, and two others show what is left |
| `TestARestoreThatStopsNoShardLeavesNoFault`, `TestAOnceRevokedNameCanJoinBeforeTheManagersAreRestored` | Stricter. They were expected failures, and now assert the right behaviour and one more case |
| `TestADaemonWhoseLimitsWereResetLeavesTheIdleClass` | Stricter where it runs. **It skips without `CAP_SYS_NICE`,** which the fix needs too, so no test shows the bug on such a host |
| `TestCommandsRefuseAGroupThatOneZoneWouldStop` | Its assertions are the same. Its store servers are now given certificates, since a new one no longer greets managers before `bootstrap` |
| The rollout simulation's nodes and followers | Stricter. A wait for quiet no longer covers for the drain. The old follower stays, as that of v0.6.0, in two seeds of three |
| The sabotage `countdown-keeps-blue` | **The audit no longer caught it,** in [two runs](scheduled-cut.md). Only `TestFollowersCountDownToTheSameInstant` is known to |
| The other four sabotage patches, and the tests of joining and of the log's files | They follow the code or a signature |

## A call that was not lost

`TestALostCallDoesNotWaitForTheLinksNextUseOnceItHasTimedOut` failed 3 to 6 runs in 100 on a busy host, at 31b38d3b too. Its call was answered within
2 ms, so it had taken the stream, and the loss that the test sets up had not happened. The set-up now repeats until a call is lost. What must
follow from the loss is unchanged.

## Changes after b3920d80

A model that wrote none of these read every test that changed, and searched the diffs for new skips and looser limits. Every verdict is model-labelled.

| test | verdict |
| --- | --- |
| `TestAShardWhoseCommitsTakeOverASecondAbortsNothingAndLoadsNoOther` | Stricter in the end. Its lag was first lowered from 1.3 s to 1.1 s, since it failed by chance, and it then passed in 3 runs of 4 with the whole fix taken out. It now has three shards, a lower rate, a lag of 1.4 s and two more assertions. That form failed in 3 runs of 3 without the fix, and passed in 21 of 21 with it |
| `TestAGoodBuildStandsIfADependencyFailsJustAfterItsCut`, and a row of `TestADependencyThatFailsNearTheCut` | **Reversed, with the rule.** The same input must now be rolled back within 9.5 s, as in v0.8.0, and the manual says so. The store's failure has a test of its own |
| The trial's check of rollouts | **Slightly looser.** It accepts one message, for a cut that comes as its own traffic ends. Two new cases show that it accepts no other message, and no earlier cut |
| The store's simulation | **Covers less.** Its managers no longer move leads, which they did only on a slow host. No assertion changed, and none did for its simulated clock |
| The sabotage `countdown-keeps-blue` | It is now caught by a test of the managers. The audit had already ceased to catch it. `copy-too-old` now runs a workload that has a copied table |
| `TestAnOutageDelaysTheExpiryOfNoLaterRecord`, `TestADeployIsComparedWithABuildOfThePreviousRelease` | Stricter. They were expected failures |
| `TestAShardThatWasDownForLongComesToBelieveTheDate`, `TestANewLeaderDoesNotStartTheSevenDaysAgain` | As strict. They expect the same days, for a table whose expiry is long enough to need that rule |
| `TestAWriteThatReturnsAtOnceWaitsForNoOtherTransaction` | As strict. The holder is released only after the body has returned, so a write that waits still fails it |
| `TestANodePassesOnTheCompressedBytesThatItGot`, `TestARequestWaitsForItsTurnsAtOnceAndKeepsMostOfItsTime` | As strict. Only their set-up follows the code |
| `TestAFleetWhoseServersAreDeadInOneZoneIsNotToldThatItWouldSurvive` | As strict. It waits for what it then asserts |
| `TestEachKindOfBadBuildIsUndone`, `TestABusyPortIgnoresMostNewConnectionsUntilItCatchesUp` | Stricter, by one case each |

One new test skips. `TestGivenUpTasksThroughFaults` does so under the race detector, and runs in the check `store-sim`.

The new tests that use chance or real time were repeated on two busy cores, without the race detector, and none failed. Those of tasks' turns ran 200 times, those of pacing and forwarding 100 times, and the slow shard's three 28 times.
Those of compression, maps, floods and the port ran 50 times, and the leak's 30 times. `TestGivenUpTasksThroughFaults` needs a refund, and had at least 7 in each of 30 runs. `TestARollbackDropsADeployThatHasNotArrived` ran 5 times.
