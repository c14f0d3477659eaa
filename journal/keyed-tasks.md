# Tasks with a key

## The problem

A user's program needed three things that tasks could not do. Paying for a hold had to stop its expiry, a step that failed for good had to lead to a refund, and a feed
to a warehouse had to arrive in order, where 5 to 17% of events did not. The goals were 5,000 such tasks a second on one shard, and no cost to tasks without a key.

## Who keeps the order

A key's unfinished tasks are its *line*. Only the first, the head, is in the queue that runners claim from. Only the last option was built, and the others' costs are counts of steps.

| Option | Why it lost or won |
| --- | --- |
| The runner checks a record before it starts a task, and puts the task back if it is not the next | A line of n tasks costs n² claims. |
| Processes keep each line in a record, by transactions. This was the design that we started from. | `Send` must read the line, so it waits for the store and cannot go with the commit. Each end of a task is a transaction of about four steps. A build or command of v0.8.0 deletes a head without queueing the next. The line and its tasks lie in different slots, so a restore can part them. |
| **The shard keeps the line, and carries out commands that clients write to one key** | About 300 lines in the shard. |

A command is a blind write, so deferred writes, staged commits, riders, tickets and deadlock detection needed no change. The lock on the commands' key is what gives the order of
commits: a later sender waits until the earlier commit is resolved on this shard. On one shard a deferred send takes no lock at all.

The head is an ordinary task whose ID ends in a hash of the key. The shard sees each rename and deletion of such a task, whoever makes it. So a build of v0.8.0 runs lines in order,
and gives the same `TaskID`. The first idea was to hide keyed tasks from such builds. That needs states of their own and so twice the polls, and holds would not expire during a rollback.

All of a line lies in one slot, so moves and restores copy it as bytes, and nothing has to be mended. Each slot with tasks costs every poll a seek, so lines share 32 slots.
A store of more than 32 shards therefore keeps keyed tasks on only 32 of them.

## Cancelling

- **A cancellation may commit on another shard well before this one hears of it.** Meanwhile the head could be claimed, or its atomic attempt could commit. So the command also locks the head.
  Having each atomic attempt lock the commands instead would have made every sender wait for a running attempt, and would not bind a build of v0.8.0.
- **A running head keeps its place when it is cancelled.** The design began a new line at once, and its first task would have overlapped the old attempt.
- **A line has no limit on its length,** and a batch has. So a batch deletes at most 512 cancelled tasks, and leaves a cancelled head, whose claim deletes the next 512.

## Giving up

`OnGiveUp` is the transaction of an atomic task, whose body only sends the other kind. So it works without a key too. An attempt that a restore interrupted counts as lost,
though it may have succeeded. Its replacement therefore counts as restored, and is held for the operator.

## Found while designing

- A scan that meets a lock reads that one key again. Commands leave no record there, so a sweep would have missed the task that they add, and left it in a retired schema. A page now ends at such a key.
- A shard of v0.8.0 would store a command as a record, and say that it had succeeded. So a process first makes sure of the shard's format.
- Positions first began at 1 in each line. A seek would then pass the deleted rows of all the key's earlier lines, so they now begin at a new revision.
- With a poll between each two tasks, a line passes ten a second. A claim now says whether tasks are parked behind it, and the runner then claims again as soon as one ends.

## Figures

`BenchmarkTasks` in e2e/scenario ran a manager, one shard and one machine, all on three cores of a host whose load average was 40 to 50. The flags were `-tasks.waiting 1000 -tasks.delay 0s`, and
`-tasks.seconds 12` for the first three rows, which ran in turn three times. The others are single runs of 20 s. With `-tasks.keys N`, the busiest key gets one task in √N.

| | Tasks a second | Late, p50 and p99, ms | The leader's µs a task | The machine's |
| --- | --- | --- | --- | --- |
| No key, before this change | 5,000 | 66 to 73, and 114 to 283 | 130 to 136 | 115 to 122 |
| No key, after it | 5,000 | 64 to 71, and 113 to 189 | 125 to 135 | 113 to 122 |
| **100,000 keys** | **5,000** | 149 to 188, and 382 to 619 | 166 to 180 | 140 to 148 |
| 1,000 keys, the busiest with 158 a second | 5,000 | 179, and 18,994 | 328 | 193 |
| Each sent for 3 s later, and cancelled (`-tasks.cancel`) | 2,500 | | 374 for both | 153 |
| 100,000 keys on PostgreSQL | 2,000 | 614, and 3,162 | 289, without the database | 196 |

**What stands in the way.** Each task of one line takes five round trips in series: a look, the node's admission, the claim, its read and the deletion. Under that load the busiest key
passed about 80 tasks a second, and so fell behind. A claim that came with the deletion would cut that to one or two. A runner also claims from the 32 slots one after another, which probably explains
the later starts, most of all on PostgreSQL. Neither was tried. Keyed sends in transactions, and atomic keyed tasks, were not timed.

## Where it meets other features

| Feature | What happens | Test |
| --- | --- | --- |
| Transactions, staged commits | Commands take effect with the commit, in the order in which they were made, from any module | `TestATransactionSendsAndCancelsInItsOwnOrderOrNotAtAll`, `TestKeyedTasksThroughFaults` |
| Rollout, leases | The head keeps its place through a drain, or until its attempt counts as lost | `TestALineKeepsItsOrderThroughADrainAndALostAttempt` |
| Rollback | A build that lacks the kind is refused. One of v0.8.0 keeps the order. | `TestUpgradeKeepsTheOrderOfKeyedTasksInAnEarlierBuild` |
| Members of v0.8.0 | Keys are refused until the shard is upgraded | The same, and `TestKeysAreRefusedUntilTheShardIsUpgraded` |
| Schema window, sweep | Parked tasks are records of the kind's table, and are converted | `TestKeyedTasksKeepTheirOrderThroughMovesSweepsAndRestores`, `testScanOfLines` |
| Erasure | A sweep covers parked arguments. It does not cover the key, as in a table. | `TestASweepErasesAFieldFromParkedTasks` |
| Expiry, indexes | Tasks have neither | |
| Moves of slots | Rows move as bytes, locks included | `TestKeyedTasksThroughFaults`, and the scenario |
| Restores, from a file or to an instant | The head is held, and holds up later tasks. `drop` and `retry` of held tasks cover the parked ones. | The scenario, and `TestRestoredTasksHoldUpTheNewOnesWithTheirKey` |
| PostgreSQL | Nothing differs | `testLines`, and the scenario |
| Overload | `Concurrency` applies, and lines grow | `TestLinesShareTheConcurrency` |
| Roles | Only an admin lists or cancels | The scenario |
| Copies of requests | A copy's store keeps the commands in a record, and they are compared in order | `TestACopyIsComparedInWhatItSendsAndCancelsByKey` |
| `Named` | The key is part of a child's ID | `TestTheKeyIsPartOfWhatATaskSends` |
| `placewelltest` | The same shard runs in memory. A task that gave up keeps holding up its key. | task_key_test.go |

`TestALineMatchesAModelAndLeavesNothing` takes random steps, many in one batch, against a model. The simulation passed 40 seeds. Of seven changes that broke the shard on purpose, the tests
caught six, and `TestALineStaysLockedForACancellationWhenItsHeadEnds` was added for the last. All these checks are the author's own, and are model-labelled. [Another model](check-keyed-tasks.md) then tried it on real processes.
