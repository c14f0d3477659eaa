# Are the steadier tests as strict as before?

Several tests were changed after db50f69f, so that CI would not fail now and then. A model which wrote none of them checked them.
It read every changed test of the store, its simulation and the replicas, and the changes below in other packages. A verdict comes from reading, unless it gives figures.

## Loosened

| Test | What was loosened | What the check did |
| --- | --- | --- |
| `TestUpdatesAndBlindWritesSideBySideCommit` | Its calls no longer overtook a first write, which avoided [an open bug](bugs/write-that-met-a-lock-aborts.md) | **The workload is restored,** beside the new one. It is tried again only after that bug's abort, and only if 50 ms have passed. With a store that paused now and then, the old test failed 2 runs of 30, and this one none |
| `restoreInto`, in the store's tests of continuous backups | It repeats a restore for a minute while the order of the instant is refused. So a short refusal of an offered instant goes unseen, and a lasting one still fails | **Restored in one call,** the one that accepts any order. **Not in the others,** since a busy host does cause that refusal |
| `TestAShardThatStallsGetsNoMoreCalls`, when the servers run in turn | A booking may take 11 stalls, and up to 6 more for its turn. The limit was 8 in all | **Not restored.** The product [does not meet the old limit](bugs/stalled-booking-outlasts-its-limit.md): one seed of 101 took 1,090 ms against 960, and the two that CI runs took 926 and 884. The other case keeps 8. Both now allow no repair, where 15 were allowed |
| The watchdog of the replicas' tests | Its 40 s are counted in ticks, so they last longer on a host that pauses | **Not restored.** It only ends a test that hangs, and it still does |
| `TestARestartAfterASnapshotOfMemoryThatKeepsTheClock`, an expected failure | A run that ends with two leaders is passed over | **Not restored.** That is the same open bug, and it is not new: 152 seeds of 300 ended so at db50f69f, and 134 do now. The test still needs a lost commit or a stale read |
| `TestAnOperationBelongsToTheTransactionOfItsContext` | The module whose request has ended no longer moves | **Not restored.** A closed replica's work is refused by design. The other modules move, and the assertions are the same |

The second and third rows are real losses. To restore either would bring back a failure that comes now and then, so the product has to change first.

## As strict, or stricter

| Test | Why |
| --- | --- |
| `TestAShardThatStallsHasNoCommitRepaired` | It was an expected failure that CI skipped. It now forces the fault and must pass. The long fault checks make 102 runs of random stalls, where they made up to 500 |
| The simulation's clock and its choice of gateways | Both now follow from the seed or from simulated time. No limit changed |
| `TestCrashesWhileAMemberIsDown`, `TestAMarkIsNoProofOfAnOldDisk` | The set-up waits for the state that it always meant. The state that it used to let through has its own test in the consensus simulation |
| `TestARestartBesideAHungDiskNeedsNoOperator`, `TestASecondCrashJustAfterCountingAgainNeedsNoOperator` | They were expected failures with one seed and 60 s. They must now pass with 100 seeds and 5 s. Other tests cover the dead member that the first compared with |
| The consensus mutants | None was dropped. Four moved with their code, and one of those has a new text |
| `TestABatchOfReadsIsBoundedInBytes`, `TestASlowRangeHoldsUpNoReadOfOneKey`, `TestTheMoveOfABusyLargeRecordEnds` | They were expected failures. The second has half its limit, and the third has more cases and checks the data |
| `TestAnInterruptedRestoreFromAContinuousBackupIsRepeated` | It also fails if the restore ends early. It uses `restoreInto`, as above |
| `TestRangesThatPassDeletedRowsHaveThemDropped` | Its set-up asks for no compaction, so only the product can have asked |
| `TestOnlySaturatedGatewaysAreSparedTheirExcess` | The share is still under half, though of a burst of 100 and not of 500 in turn. All 500 rounds are still checked |
| `TestChecksThatNearlyAllGetNoAnswerAreNotBelieved` | The same 200 requests must reach the same number of gateways, now in a burst |
| `TestACrowdIsThrottledFromItsFirstRefusalUntilItsAnswersAreNoLongerMarked` | It begins a lapsed throttle again. But one refusal must still begin it, which is checked whenever the round takes under 2 s |
| `follow`, in HAProxy's tests | A count of updates bounds the filling of the table, in place of a minute |
| The tests of the supervisor's slices, of growth and of the oldest marks | Only their set-up and clean-up changed |

## The budgets

The same run of CI failed two budgets, for one cause. A change to the order of a commit's legs had moved every relayed request's overlap to the heap, which 1d74b4f6 mended.
We first suspected the store client's new window, but it allocates nothing on that path.

A write had already used up its spare allocation, and made 20 of 20. So 3 of 13 measurements were over the budget, and had to be repeated. Reading a record no longer allocates its list of forms, and a write makes 19 again.
