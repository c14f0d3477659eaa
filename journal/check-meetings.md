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

# Where the changes of v0.9.0 meet

A second model, which wrote none of the code, followed the manual on real processes at c03e63cc. It changed no code, and every verdict is model-labelled.
The clusters had three managers, up to three embedded shards and one or two nodes, on loopback, and most had a lease of 3 s. Each case ran once unless a number is given.
One client wrote numbered keys in order, so a lost write shows as a hole. A power cut was SIGKILL of every process. Five runs also emptied `/dev/shm`, as a reboot does.

## Found

No run lost a write that the operator had not given up, and none gave a wrong answer. Two commands refused where the manual did not say that they would.

- **`restore store` asked for `--history` on a cluster that had never forked.** The managers were backed up, a shard was added, and the managers alone were restored. After another `shard add`, a power cut and a shard's `recover`,
  everything was lost and restored with that first backup. It asked in two runs, and the later history had every record in the one that went on. It did not ask with a backup from after the `shard add`, or with no shard added.
  The likely cause is that restored managers begin a new line at a recovered shard's new chain, which looks like a rehearsal. The manual named only a restore of everything.
- **After a `bootstrap` with no backup, `shard add` waits for all of the shard's servers.** With one of three down, it failed after 30 s and named that server.

## What held

| Run | Result |
| --- | --- |
| The managers were restored or recovered while the shards ran. Then a shard was stopped, both crashed, and three power cuts followed, after which a node stayed off or returned empty. | No `shard vouch` was needed, with or without `remove --unlisted`. The shards served within 6 s in the runs whose times were read. |
| The shards restarted while the managers were lost, and the same faults followed. | The command and `status` asked for `shard vouch` once, and never again. A power cut straight after the vouch did not undo it. |
| The managers went back with no traffic, no node and one server of each shard down. A power cut came 10 s later. | No vouch was needed. |
| The managers had been restored or recovered under v0.8.0, and the cluster was then upgraded, stopped or member by member. | No vouch was needed, then or after a power cut. |
| Two zones of three were lost, and the managers and both shards were recovered. | The three `recover` commands were enough. |
| Restored or recovered managers met a zone's loss, a crash of a shard's leader, an election, and a `shard add` during an election. | `restore table` at the latest instant had every write that was 6 s old, with no hole. So had `restore store` after every disk was lost. |
| A shard was down, alone and through an election, and then the managers were down. | `backup verify` offered one unbroken period. |
| A cluster of v0.8.0 was upgraded under keyed writes, retried tasks, uploads of 300 kB and a reader of pages. An upgraded store server crashed half-way in one run, and an old one in another. A rebuilt program and a rollback followed. | Of 1,267 writes, none lacked its record or its task's child. Of 581 uploads, none ran twice. No page was wrong. An old cursor opened on both builds, and a new one gave `ErrBadCursor` after the rollback. An instant of v0.8.0 was restored afterwards. |
| Half-way through an upgrade, a manager and two store servers went back to v0.8.0. An election, a power cut and the loss of all store disks followed. | The new command restored the latest instant. The old one refused the upgraded shard's format, as the changelog says. |
| The README's commands, the trial, the tutorial, and the instructions of hello, shop, booking and settle | Each worked as written. |

Three observations looked like faults.

- One restored store had a hole, after a shard's `recover --accept-data-loss`. In 12 further runs, 4 had a hole. It was there before the restore too, and was one of the last two writes before the majority's loss.
- One task's child had two IDs. Its number puts it near the cut from the build of v0.8.0, where the changelog promises nothing. The program did not record which build had sent it.
- Twice, `restore store` ran straight after the managers were restored from a backup that lacked two shards. It refused, since the shards were changing, and said to run it again. It was not run again.

## Contracts and assumptions

The model read them against the journal's entries on transactions, clients' resends, derived fields, task IDs, old disks and a majority that is named as lost. It found no rule that would end one and refuse no correct program.
The contract on a task's argument differs from the others, since it makes a program wrong that was right on v0.8.0, and nothing tells its author but the changelog. Giving the derived ID a function of its own would spare that program.
But a task that runs again would then give new IDs by default, so that only moves the contract.

## Not covered

PostgreSQL, S3, partitions, clocks that differ, spares, real reboots or lost page caches, the README's test suite, examples/port, and the assumptions about clocks, marshalling methods and Node.
"Much later" was under two minutes, so no token or retention ran out.
