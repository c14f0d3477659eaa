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
