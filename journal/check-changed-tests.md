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
