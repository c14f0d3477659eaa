# Who may meet a staged commit

**The problem.** [A staged commit](deferred-writes.md) counts once every shard has its writes, and its client is told so before any shard knows. Code from before it took "not known to have committed"
for "not confirmed". Testers found three such readers, so a model listed every reader of locks, claims and transactions' rows. Each must wait for the decision, carry the commit whole, or fail.

| Reader | What it does | Changed |
| --- | --- | --- |
| `Get`, writes, `Update`, takes, and a counter's deletion | Wait in the shard, which asks for the decision | |
| Scans, exports, sweeps, the surveys of a deploy, and index reads | Read a locked record again with `Get`. `ReadPast` passes only a lock that is pending | |
| The check of a read | Fails on another's written intent, and counts a give from when it is held | |
| `Peek`, a counter's `Bounds`, and the counts of tasks in `status` | Do not wait. The first is documented as old, the bounds include every hold, and the counts are a sample that decides nothing | |
| Copied tables | The log marks a locked record, and `Recent` then falls back on `kv.Committed`, which waits | It polled every millisecond without end, and now uses `kv.Clear` |
| `task list`, `drop` and `retry`, and a deploy's check for tasks | Wait in `kv.Clear`, for 10 s at most, and then fail | [Yes](bugs/task-drop-misses-staged-commit.md) |
| A runner's claim of due tasks | Skips a locked task, which only starts later | |
| A keyed task's send or cancel | Waits for the line's lock. A cancel's write also locks the head as it lands, so that cannot start after the commit was confirmed | |
| A retry's claim | Waits 250 ms for the commit's lock on it, and is then refused | |
| A gateway that has lost its process | Peeks only at whose the key is, which no commit changes | [New](bugs/retry-is-unknown-after-done.md) |
| Expiry, and the rewrites of a sweep | Leave a locked record to the next pass | |
| An abort, the breaking of deadlocks, and the hunt | Cannot end a staged commit. The last two have it decided, and use `kv.ClearEnded`, which does not wait | |
| A move of slots | Carries the row, the locks and the bar as bytes. A shard answers for no slot that it does not serve | |
| A backup's file | Carries them at one instant, and the restored shards decide | [The answer](bugs/restored-file-calls-committed-request-aborted.md), and [the format](bugs/old-command-takes-new-file-and-jams-store.md) |
| A continuous backup | A store's restore carries them, and a table's looks for each named write at the same instant | |
| A new generation | Keeps the row, commits it if every write is there, and otherwise aborts it. The claim is trimmed either way | |

The rows that are marked as changed have new tests. The others rest on reading, and on the tests that leave commits staged through a move, a generation and each kind of restore.

## `recover` from a member that lags

The other shards enter the new generation before the recovered one serves, so each claim is trimmed first, and a retry is told `unknown` and never `aborted`. That part was read, and not run.

- If the recovered shard has lost a write that went beside the commit, and the commit is still staged, it is aborted whole.
- If it is the deciding shard, and has gone back to where the commit was staged, the others may have applied their writes and deleted their locks. The search then misses those, and drops the rest. The transaction is half applied.
  A write that was applied and one that never landed leave the same rows, so no reader could tell them apart. A member that lagged by one more entry would give the same half, as it did before commits were staged, and the manual lists it among the losses that `recover` accepts.

`TestARecoveryFromAMemberThatLagsLeavesTransactionsWhole`, an expected failure, shows both on real servers: from a member that has the staged commit, and from one with no trace of the transaction.
Each time, three of its eight records are new and five are old. None of these fixes was built:

| Option | Why not |
| --- | --- |
| Commit a staged transaction of an earlier generation, although a write is missing | It is right if that write was applied, and half applies the transaction if the write was refused or lost on its way. The rows are the same in both cases. |
| Have each shard remember the transactions that it has applied | It settles the staged case, for a row more in every commit across shards, which must stay for as long as any member may lag. With no trace of the transaction, the recovered shard's writes exist nowhere. |
| Keep every write of a transaction on each of its shards, and make the lost ones again | It multiplies a commit's bytes, again for as long as a member lags. A write may rest on a lost one from outside the transaction, as a take does on a give, so it may not be possible to make it. |
| Take the other shards back to the member's last instant | It is the only one that gives a state in which the store has been. It needs their past, and loses writes that healthy shards have confirmed. |

The last is what `restore store TARGET --replace` does with a continuous backup, which usually has more than a member that lags.

## Options

`Clear` now waits by default, and the two callers that must not wait say so by name. The other way, a wait in each reader, is what had left one out.
A reader could also decide the commit itself, and so get on while the shards cannot reach each other. That needs the commit's keys in the answer to a question, and was not built: the reader fails after 10 s, as a `Get` would.
