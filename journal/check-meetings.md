# A check of where the store's features meet

A model that wrote none of the code read the shard's rules, the restores, tasks, indexes and expiry, and ran them on real processes on two cores.
It also wrote the three fixes, which no other model has read. Every verdict is model-labelled.

## Found and fixed

Each was found by reading, and then shown on real processes.

- [A task was lost if its attempt outlasted a restore.](bugs/attempt-ends-its-task-after-a-restore.md)
- [A restore could keep a write and lose the one that a call had made before it.](bugs/restore-reorders-writes-across-a-call.md)
- [`shard reset` served half-copied counters, which could be oversold.](bugs/reset-serves-an-unfinished-copy.md)

One guess was wrong. The catalog would let a copied table inherit the index of a former table of its name, but `restore table` refuses every name that a build has declared.

## What held

A freight program booked across two processes, with counters, an index and two tasks in each transaction. Beside that it moved bookings between customers, and wrote an indexed table that expires.
One client checked a counter's `Give`, `Take`, `Bounds`, `Delete` and `Scan` against its own model. After each run and each restore, `export`, `export --counter`, the index and the list of tasks had to agree
with each other and with the answers. The load was about 25 bookings a second.

| Run | Bookings | Restores |
| --- | --- | --- |
| Shards were added and removed and slots moved, under a continuous backup. | 693 | 11, to instants in those commands. `restore table` gave the same records each time. A twelfth was refused, for the first seconds of an added shard. |
| The same with two PostgreSQL shards, while a table and two tasks changed their schemas | 1,074 | 10 files that were taken meanwhile, each into one or two new shards of either engine |
| 17 kills, pauses and wiped disks on both engines, beside moves, three deploys and a rollback | 1,313 | |
| 11 such faults beside moves, under a continuous backup | 3,078 | 6, to random instants |
| Spares took all three seats of a shard in turn, while slots moved. | 2,446 | 1 |
| Every disk of every member was lost. A later restore was killed, and repeated after 35 s. | 292 | 2 |

The last ten changes of code up to 3ec4e7fd were only read, and showed no fault.

## The changes after 3ec4e7fd, up to 7778d56e

Every change of the product was read, and none showed a fault.

| Change | Run on real processes |
| --- | --- |
| [Work on the outer context waits.](outer-context.md) | Six forms of a worker's mistake each aborted, and wrote nothing. Twelve goroutines that shared a context all committed. A body that reads the result of a goroutine which was started just before it timed out in 5 tries of 5. The manual now names that case. |
| A join waits for a leader. | A node joined beside a manager's restart, and all members joined around a restore. A node of v0.6.0 joined at each step of the managers' upgrade. |
| Followers keep bounds on a cut. | **`TestGatewaysHearLateFromFollowers` failed in its one run,** with 51 nodes on two cores. Its first release ended after 20 s, and the manager that it watched logged no cut. The release's error was not kept. Starvation is likely, but was not shown. |
| Quotas after a wait, dropped peers, leads, drains, the idle class, spare log files and a repeated founding | None |

## Not covered

Overload, a full disk, S3, schedules, `recover`, a PostgreSQL database that goes back in time, and any load near a shard's limit.
