# A check of the changes to a rollout's cost

This is model-labelled. A model that wrote none of it read the code of [a rollout's phases](rollout-phases.md) and of `ServeMetrics`, and ran it on three cores of a busy host.

**Fixed:** [a stuck handler of metrics kept modules from closing](bugs/stuck-metrics-handler-skips-close.md). The manual also promised too much about kills from outside.

## What held

| trial | result |
| --- | --- |
| `scripts/check-upgrade` | It passed. A build of v0.7.0 is refused until every node runs that release. |
| Four deploys and a rollback on four machines, with modules of 200 MiB, between builds of v0.6.0 and v0.7.0 | None of 111,463 requests failed, with keys or without. No process was left stopped, and no kernel timer remained. |
| Nodes restart with a binary that is empty, or partly zeros | Each deleted it and fetched it again, and no process crashed. |
| Two rounds of SIGKILL for a new version, on all of three machines | It was `doubtful`. |
| `TestADeployWaitsOutAnOverload` | It passed on eight quiet cores. On three busy ones it failed twice, with its generator behind, and in one of those service came back late. |
| 244,000 fuzzed pages of metrics | None made the node's parser panic, or its page fail to encode. |

By reading, a connection is reset only when it has no calls, or after the server's goodbye. Posts use the store's connections, which are never retired.

## What remains

These come from reading. No run used the kernel's killer, or cut the power.

- A build that earlyoom keeps ending with SIGKILL is `doubtful`, and is no longer rolled back. Two rounds of an operator's SIGTERM still make a good one `bad`.
- A process that is replaced, or whose slot is dropped, outside a rollout frees its heap with no pause between steps. It used to wait 50 ms.
- `adviseHeap` and `Release` each save and restore Go's percentage for collection. If a standby's heap first reaches 128 MiB as it wakes in the middle of a release, only the memory limit may be left to start collections.

## The changed tests

`TestOnlyALargeHeapGetsHugePages` is stricter. `TestReleaseFreesTheHeapInSteps` and `TestAStandbyFreesItsMemoryInStepsUntilItWakes` keep their bounds, but bring their own pacers, so nothing
tested that the product pauses. `TestAStepOfMemoryWaitsForTheBudgetButNotForEver` now does that for the node's side.
