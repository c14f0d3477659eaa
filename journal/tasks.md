# Tasks

**The problem.** Work that had to outlive a request needed a table and a `Job` that scanned it. Such timers were 6 s late with 300,000 waiting, and
49 s late beside an export, because all scans share a tenth of a core. The goal was ten million waiting tasks, of which 99% start within 1 s of their
time, at 5,000 a second for each shard.

## The design, and what it was chosen over

Only the chosen options were built. The others were judged by reading and arithmetic.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where is a task? | One record in the pinned space `@task/KIND`. Its name has the state, the time and all else, and its value is a table's record. | A row by ID and an index by time would allow cancelling, but doubles every write. An index that the shard derives needs code in moves and restores. |
| How is the argument checked? | Each kind is a table in the catalog, so conversions, sweeps, surveys and the deploy's checks needed about ten lines. | |
| In which slot? | The first of a shard. Any slot is valid, so moves and restores into other layouts need nothing. | A fixed 256 slots would cost a store of one shard 256 seeks for each poll and kind. |
| Who finds due tasks? | Every replica polls, at 100 ms times the number of replicas, and the shard claims a batch atomically. | A `Job` for each shard takes 12 s to fail over, and its holder would run every task. A read followed by a conditional claim makes rivals collide at the head. |
| What if a claim's reply is lost? | The claim renames rows to a prefix that its client drew, and the client reads that prefix. | With the tasks in the reply, each change of leader would report tasks as lost that never started. |
| Whose clock? | A time has come when both the runner's clock and the shard's instant have reached it. | The shard's own time is slow on purpose. |
| Which tasks are restored? | Those whose sender's version or date is below the generation's. They are held one by one as they fall due. | Versions alone fail for another cluster's backup. Pausing all tasks would stop new ones too. |

A sweep walks names in order, and a task changes its name. So the renames that cannot convert, a claim and an operator's retry, lead to a higher
state, the others convert, and a sweep reads a page again if one of its rows has gone.

The parser of schedules is `gdgvda/cron`, a small maintained fork of `robfig/cron`. Like that, it steps through real hours, so by its source a daily
02:30 is skipped in spring and comes twice in autumn. It is therefore given the time that the clocks show, as if that were UTC.

## Measurements

`BenchmarkTasks` in e2e/scenario runs a manager, a shard of three replicas and one machine, all on two cores of a shared host whose load average was 40
to 150. Beside the waiting tasks, 5,000 a second are sent, and each is due 30 s later. These are single runs, and the first two rows show the noise.
CPU covers sending, claiming and deleting.

| Change, each on top of the last | Waiting, and seconds | Late, p50 / p99 / most, ms | Leader's µs a task |
| --- | --- | --- | --- |
| First version | 1 million, 90 | 106 / 392 / 615 | 167 |
| The same again | 1 million, 90 | 144 / 726 / 998 | 178 |
| The same, for longer | 3 million, 240 | 154 / 1,144 / 1,411 | 170 |
| A claim's tasks are read beside the next claim | 1 million, 90 | 181 / 693 / 1,233 | 190 |
| Each queue records its front | 1 million, 90 | 105 / 407 / 666 | 157 |
| A range is bounded by each sorted run first, a poll asks only for what is due, and counts read 256 rows a step | 1 million, 90 | 109 / 228 / 291 | 139 |
| The same, at the goal's size | 10 million, 240 | 103 / 5,196 / 6,144 | 120 |
| The same again | 10 million, 240 | 85 / 207 / 330 | 138 |

The first run with ten million missed the goal. Other clusters and builds used the same disk meanwhile, but its logs were not kept, so the cause is not known.
The last three rows were measured before the one-line fix of [a bug in that bound](bugs/range-skips-unflushed-rows.md). Every task ran in each.

**A wrong guess.** The lateness looked like three round trips in series for each batch. Cutting them to one gained nothing. It only let more polls start,
and a profile then showed a quarter of a core in their first seek, which passed every row that earlier claims had deleted. A cursor in the client cannot
skip those, since a slow transaction adds a task behind it. So the shard keeps the front: a claim raises it, and every write of a lower row lowers it.

Half of the median is the wait for the next poll. A rollout on one machine made tasks at most 443 ms late.

## Checks

The seeded simulation runs the real runners through crashes, partitions, moves, kills, drains and attempts that pause past their claim. It found that bug, then passed 400
seeds, and catches three sabotaged builds. All of this is the author's own checking, and is model-labelled.

## Left undone

- The judge sees [only tasks that all fail](bugs/judge-ignored-tasks.md). Counting successes as a signal was rejected, because their rate falls whenever a backlog ends.
- Waiting tasks stay with their slot, so a new shard gets only new tasks.
- PostgreSQL's rate and the rate of atomic tasks were not measured.
- Tasks replaced no mechanism. A `Job` runs without end, and expiry and sweeps must work without the program's help.
