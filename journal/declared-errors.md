# An error crosses as its text and what the program declared

**Problem.** [The earlier design](errors-across-processes.md) promised `errors.Is` and `errors.As` with nothing to register. To keep that promise it copied memory whose
locking it could not know, took users' mutexes on timers, and scanned the binary's data for sentinels. It grew from 416 lines to 1,559, with 17 bug files. Four bugs stayed
open, two of which could crash a process, and the files of two argue that no fix is possible.

**Rule.** The sender asks the original about each declared sentinel, and encodes each value of a declared type as a result. It reads nothing else, except through the standard methods.
The old objection was that a forgotten declaration works locally and fails remotely. But a local call copies its error in the same way, so it fails in the first test.

## What a missing declaration does

| Option | Why not, or why |
| --- | --- |
| Answer false | A program that upgrades takes another branch, and nothing says so |
| Refuse an undeclared error when it is returned | A sentinel cannot be told from a fresh `errors.New`, so every `fmt.Errorf` would be refused |
| Panic for every undeclared target | Libraries ask about their own errors all the time. gRPC's `status.Code` would panic on any error |
| Answer true if the type and text agree | Two packages' "not found" become one, which was a wrong answer before |
| Answer false, and fail the request afterwards | The wrong branch has run by then, with its effects |
| **Panic only if the original may have matched** | Chosen |

So each error in the tree also crosses with its type and a digest of its text. A program can recover from a panic, so the runtime is also told: the request fails, in
every process that it passed through, and `placewelltest` fails the test.

Apart from that of [unexported methods](#naming-things-between-processes), three false alarms remain, since nothing at the receiver could settle them: a fresh error with the type and text of an undeclared target, and an undeclared type's own `Is` or `As`
method. One declaration ends each. The `Is` methods of the standard library match only built-in sentinels, as I checked in its source, so they raise none. Its one `As` method [did](bugs/reset-stream-raises-false-alarm.md).

One gap remains. The copy that `errors.As` gives is a plain value, so it is not `==` to an undeclared sentinel of its type, and nothing can see that comparison.

## Naming things between processes

| What | Option | Why not, or why |
| --- | --- | --- |
| A sentinel | Its index among the declarations | A loop over a map declares in another order in each process, so one sentinel would arrive as another |
| | Its type and text | Namesakes clash, and a text may hold a host's name |
| | **A digest of the declaring stack, with the text only within a loop** | Chosen. Two in one loop with one text are refused at start-up |
| A type | The distance of its descriptor from another's | Built first. `Implements` was exact, but the receiver made a pointer from a number that it was sent |
| | **A digest of its name, and of each method if it is undeclared** | Chosen, since it needs no `unsafe`. Listing methods makes the linker keep them all, so `examples/hello` grew from 16.3 to 18.9 MB. Unexported methods cannot be listed, so they are judged by their package, which can raise a false alarm |

## What went wrong

- An error that holds its cause in a field would be encoded twice at each level, which is exponential. Fields now refer to the same list as causes, so 1,000 levels take under 100 KiB.
- The runtime looks for two types of its own in a program's errors, and must not raise an alarm. I first exempted every internal package, and the random test at once showed silent answers for its own types.
- The error of an argument's own `UnmarshalText` crossed in a remote call and not in a local one, so only the first showed a missing declaration. Both are now copied.
- A review's prototype had 83 lines. This has about 1,200, of which the alarms, the limits and the built-in errors are most.

## Tests

`TestACopyAnswersAsItsOriginalOrRaisesAnAlarm` puts 35 questions to 500 random trees, with hops inside them, and compares each answer with plain Go's. `TestErrorsMeanTheSameInAnotherProcess` does so across two processes.

Three outside cases use undeclared errors, and so now meet an alarm. The scenario of bad-argument-is-retryable-only-remotely is in `TestABadArgumentMeansTheSameInAnotherProcess`.
The scenario of sentinels-with-one-text-match is in `TestAFreshErrorDoesNotMatchASentinelWithItsText`. That of values-survive is in
`TestTheStandardLibrarysCommonErrorsAreBuiltIn`.
