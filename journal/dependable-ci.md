# Making a green CI dependable

**The problem.** CI refused two submissions that had passed on the same host, and once failed on an idle one. A run took 15 minutes of the 90 that it may.

| Failure | Cause | Change |
| --- | --- | --- |
| The mutants of `consensus` were ended after 600 s | Nine checks inherited `go test`'s default limit, and 207 mutants shared four cores | Every check has 36 minutes, and its verdict says if it used half. Each package's mutants have eight cores. A mutant that runs for 15 minutes fails by name |
| `ThreadSanitizer: CHECK failed` | In Go 1.26 a bubble's timers share one context of the detector, and any goroutine that meets a timer which is due runs it on its own thread. Sixteen goroutines that wait for `time.After(0)` crash it within 50 ms | `bubble.Test` gives the process one thread while it has a bubble, under the detector only. The check `threads` runs the same tests on several, without it |
| `TestBadReleasesAreRolledBack` | Two faults of the product, [a slow upload](bugs/slow-deploy-outlives-a-rollback.md) and [a slow compression](bugs/compression-held-up-a-download.md). The test also raced its second command against the verdict, and ran beside up to 31 others on six cores | The bad build does not open until the second deploy is queued. The audit runs three clusters on six cores |

The checks with real processes now run before the compilers and simulations, and each log is printed when its check ends. The 55 mutants of the rollout simulation, which no script ran, are a check.

## What the first runs found

| Failure | Cause | Change |
| --- | --- | --- |
| The trial: "the only attempt got a replay" | [A fault of the product](bugs/first-attempt-is-called-a-replay.md) | Fixed |
| `TestSlowClientsOfOneRouteLeaveRoomForTheOthers` | A node with 8,192 streams held 511 to 517 MiB, and may hold 512. It had passed by a megabyte | A stream no longer keeps two buffers of 4 KiB that it never uses |
| `TestAnElectionOpensNoConnection` | The first search and the idle connections can both dial one manager. The test counted the second dial when it arrived, and so blamed an election | It counts dials as they begin, from when all three connections are held |
| `TestAWriteIsRefusedOnlyIfItCannotHaveArrived` | It allows one more write on a connection that a starved client has yet to give up, but knew that write by one wording of its error | It goes by `ErrUnknown`, and still allows only one |

## Options that lost, for the detector's crash

- **One thread for a whole package,** by an `init` function. It edits no test, but `internal/store` has 177 parallel tests in real time, which would starve.
- **An overlay of the runtime's `time.go`.** It would mend the cause, but the README's plain command would still crash.
- **Leaving the bubbles parallel.** They would take the other tests' threads away at random moments. So in a package that has parallel tests in real time, a test with a bubble is no longer parallel.

## Looking for the next failure before CI does

| Failure | Cause | Change |
| --- | --- | --- |
| `TestARelayedRequestKeepsToItsBudget`, in every run | A fault of the product. A range over one of two iterators made each relayed request's `overlap` escape to the heap | The loop has an index |
| `TestAnOperationBelongsToTheTransactionOfItsContext` | In the shifting layout, the replica of an ended request could close before that request's context was used. The refusal is documented. A pause of 1 s at that point failed five runs of five | That module has one replica, which stays. The others still move |
| `TestUpdatesAndBlindWritesSideBySideCommit` | [An open bug](bugs/write-that-met-a-lock-aborts.md): a first write that takes 50 ms is presumed to have met a lock. The first guess, a lock left by the failed transaction before it, was wrong, since an abort frees its locks before it returns | The record's first write arrives before the calls begin |
| `TestOnlySaturatedGatewaysAreSparedTheirExcess` | HAProxy passes a few requests in each 100 ms, and one starved sender sent no more. Eight senders were too few as well | It sends a burst, and reads the answers afterwards |
| `TestChecksThatNearlyAllGetNoAnswerAreNotBelieved` | The doubt lasts 10 s, and it had to cover 200 requests in turn | They are a burst |
| `TestACrowdIsThrottledFromItsFirstRefusalUntilItsAnswersAreNoLongerMarked` | The throttle lapses after 3 s with no excess, and the test then waited for it in vain | A lapsed throttle is begun again. A refusal that begins none still fails the test |
| `TestARequestGoesToItsKeysOwner`, `TestAHotKeyIsSpread` | An update sets owners for 250 ms, so a starved one needed over a minute for all 16,384 | The updates are counted, and not timed |
| `TestRangesThatPassDeletedRowsHaveThemDropped` | Its set-up used a compaction, and the next must wait ten times as long as that took. Each of its checks also took seconds under the detector | The set-up needs no compaction, and a check reads one range |
| `TestWithNoBudgetGreenGetsOnlyASliceASecondUntilItsCut` ended the program if it ran alone | Go set up its signals inside the bubble. A child that was still loading could also ring its alarm, and a signal for a bubble's channel is fatal. That was seen only with a child made to load slowly | Both happen before the bubble |
| `TestABacklogIsNotGrowthUnlessItStays`, with `-count` | A meter reads the whole heap, which held what the test before had left | A backlog ends with its test, and begins with a collection |

**What worked.** Seven of these showed when 16 or more packages ran at once on four cores, with `-race -parallel 18`. Stopping a lone test process for up to 1.5 s found nothing. To confirm a cause, an overlay put a pause at the suspected point.

**What found little or nothing.**

- An overlay of the runtime gave builds without the detector its random scheduler, and made goroutines yield or sleep at locks and channels.
- An overlay of the tests recorded both sides of each comparison that fails a test, to find limits that lie close to a result which varies.
- The `rapid` tests are not seeded. Each passed 25 to 1,000 times its usual number of cases.
- The models of `overload`, `judge`, `planner` and `rollout/sim` logged the same figures in every run.

**What is left.** Tests in real time still meet the product's own limits, such as 5 s for a transaction and 10 s for HAProxy to load. Those failed only with more than 24 test processes on four cores. With `-count`, `TestALocalCallAllocatesOnlyItsCopies` fails once any of three later tests has run in its process, and the tests of `agent/table` run out of address space, since they never unmap their views. CI runs each test once, and in order.
