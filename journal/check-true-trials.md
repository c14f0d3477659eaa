# A check of four fixes: copies of requests, task IDs, early answers and held modules

A model that wrote none of these changes checked them at 2f632fec, on real processes.

## What it found

Each find has a script and a control that passes. The first four scripts also pass on v0.9.0.

| Find | What happens | Runs that failed |
| --- | --- | --- |
| `double-charge-stops-its-own-copy` | A release that updates a record twice stops its own copy, so those samples are thrown away. It stands, and charges customers twice. | 2 of 2 |
| `polling-hang-passes-as-old-data` | A release that hangs while polling a record is stopped for old data before its timeout, and is cut to. | 2 of 2 |
| `hanging-release-is-reported-as-tried` | On a route with a timeout of one minute, a release that hangs on a tenth of requests is reported as tried, with no remark. | 2 of 2 |
| `one-busy-machine-starves-copies` | A job that keeps one machine busy cuts a cheap route to 10 to 27 samples, so a wrong charge can pass. | 2 of 3 |
| `rebuild-changes-task-id` | A task that is retried across the rebuild of a v0.9.0 program gives its child a new ID, if the argument has an empty slice or a time with an offset. | 2 of 2 |

## What held

- Reading the undo, the snapshot and the vetting of reads showed no ordinary way for a copy to change an answer or a stored value. This was not tested with a new caching program.
- A good release that adds a field passed on eleven routes, with no failed request. They covered maps, slices, arrays, `KeepFor`, plain and keyed tasks, an `Atomic` route, and puts and deletes of one busy key.
- Within one build, IDs stayed the same for stored times, local times and empty slices, also in a program that sets `time.Local`.
- The two cases of early and large answers pass. So did 114 of 120 combinations of size, way of writing, protocol and key. In the other six, a handler flushed a whole answer over HTTP/2 and did not store its record after the client left, as the docs say.
- The case of the woken process passes. Four pauses of machines beyond their lease moved a limited module twice, and killed no process.

## Replaced tests

- **The change to early answers deleted `TestASuccessLetsItsUploadEnd` and `TestAnErrorLetsAProxysUploadEnd`, and nothing replaces them.** Its new tests overwrote their file. Both still pass and should be restored, since two journal entries cite them.
- The five replaced tests of copies are as strict under the new rules. An expected status now need only leave some other field differing, but `TestAnotherStatusHidesNothingElse` is named for the rest.
- The ported case of the retrying goroutine passes, and keeps its verdict.
- The test of task IDs is as strict for the new rule. It reverses the assertion that one instant in two zones has one ID, which was a guard against the last find. No test pins the IDs that v0.9.0 gives.
- The ported gob case passes. It accepts only a refusal that names the cause, and otherwise checks what it did before.

## What was not tried

The check did not cover half-upgraded managers and nodes, machine faults or overload during a trial, HAProxy, or a `Rest` in a task's argument on real processes.

One lead comes only from reading. If an order is withdrawn before the process reports its module, the module stays in `unreported`. A later lapse would then kill that healthy process, and its handover would wait until it exits.
