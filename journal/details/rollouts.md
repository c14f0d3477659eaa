# Deploying: the details

The manual had these passages until `e601b8af`, and now gives only what a user must know of them. They are not kept up to date.

## The steps of a rollout

| State | What happens |
| --- | --- |
| `queued` | The managers store the binary, wait for earlier rollouts, and check the tables' schemas. |
| `starting` | Machines fetch the binary and start it. It cannot yet write shared data. |
| `scheduled` | The cut is set for under a second ahead. It cannot be aborted in the last 300 ms. |
| `draining` | The new version serves and is judged. The old one finishes its requests and closes its modules, and the store then refuses its writes. |
| `done`, `dropped` | The rollout has ended. |

A version is ready when every module has enough capacity and has passed its checks. The cut does not wait for machines whose leases have ended. It waits
only 10 s for the slowest tenth of the machines, or 2 minutes if they are giving way to requests. After the cut, those
machines' gateways forward requests to the others. One that does not yet know where to send them holds them until it does.

A version that cannot become ready is dropped, and the old one goes on serving.

| Cause | Dropped after |
| --- | --- |
| A check fails, a module fails to start on three machines or on all that may run it, or the version fails on most machines. | 2 s |
| The modules do not fit the machines' memory, labels or limits. | 20 s |
| It is not ready for another reason. | `--patience`, 5 minutes by default, not counting waits for room |
| It cannot read the records in the store, or someone runs `rollback`. | At once |

## Waiting for room

Requests come before a rollout. Each node has one budget of CPU for fetching and passing on the binary, starting the new version, ending the old one and
refilling its memory reserve.

| The machine | The budget |
| --- | --- |
| Has had no request or call for 5 s | All of its CPU |
| Is over 80% idle | Up to all of its idle CPU |
| Is busier | A tenth of its spare CPU, and at least 2% of the machine. If over 30% is spare, it also gets CPU that is freed as calls move to other machines. |
| Sees requests queue for longer than usual | Less than that, falling to nothing when requests queue for 1.6 times as long as usual |
| Is overloaded: over 60% busy, and its gateway holds requests back or they queue for 250 ms | Nothing |

Nodes that share a host divide its spare CPU between them. The node keeps to the budget by pausing processes that are starting, with SIGSTOP
and SIGCONT, so `ps` may show them as stopped. One second of work in `open` takes about 30 s on a machine that is two thirds busy. Even with no
budget, a starting process runs for 3 ms each second, to keep its connections. A process that is closing its modules is never paused,
since it may write. Its CPU counts against the budget, and it frees its memory in steps.

Starting processes, and the programs that they start, also run in the kernel's idle class (`SCHED_IDLE`), so that no request queues behind them. They leave it just before the
cut, when the work is urgent, and whenever under 5% of the machine is idle. Leaving it takes `CAP_SYS_NICE` or, on a node whose programs cannot change their user, an `RLIMIT_NICE` of 20. The shipped systemd unit has that limit and `NoNewPrivileges`.
A node that has neither does not use the class.

Requests also come first for memory. If the host has under 32 MiB available, the node kills the new version's processes there, logs why, and
starts them again. It does not do so for a rollback or an urgent deploy.

`deploy` says `waiting for room` while the budget holds a version back. While over a tenth of the machines are overloaded, there is no cut and the version is not dropped.
While a version is slowed by the budget but the fleet is not overloaded, every 10 s count as 1 s toward `--patience`.

A rollback does not wait: it gets at least a quarter of each machine's CPU, and its cut happens under any load. If a new version is the cure for
an overload, `deploy --urgent` treats it in the same way. If that version is already waiting, run `abort` first. Modules that move to replace a
lost machine are never held up, and neither is a cluster's first version, or the first after a restore or recovery.

## What a rollback waits for

A rollback is meant for incidents, so it waits for as little as it can:

- It does not run the program's checks, which the build has passed before.
- It goes on without a module whose `open` fails twice, or has not returned within its allowance. The allowance is 3 s, plus twice the time that
  this build or the serving one needed to start. The command and `status` name that module. Its calls are refused until it opens, which the
  runtime keeps trying. If no route would be left, the rollback waits for 2 minutes, and is then dropped.
- Neither the rollback nor the deploy after it waits for older versions to finish their requests or to exit. Each older version leaves as soon as its
  own requests have ended, once every manager runs v0.8.0. A deploy waits while three older versions have requests, and a rollback only while five do. Behind one request, a deploy
  also waits once 8 later versions have come and gone, and a rollback once 16 have.
- If a machine has no memory for another version, it waits until an older one has finished its requests and had its time to close.

## The standby

When the old version has finished its requests, its modules are closed and its processes exit. A rollback then starts them again, which
takes as long as a deploy.

Modules that are declared `Resumable` stay open instead, for 5 minutes (`manager --standby`) or until
the next deploy. That is the **standby**. It keeps its memory and its connections, but gets no requests, runs no background work, and cannot
write shared data once the rollout has ended, even in `Close`. A rollback reuses its processes once the other modules have closed on every machine that holds a lease, and opens only those afresh. If every module is resumable,
the rollback serves in about half a second.

`OlderVersionsGone` is false until the standby exits. If memory runs out, the kernel kills the standby first. A rollback starts new processes if
too little of the standby is running, or if it needs other settings than the standby has. There is no standby after a rollback or a breaking
schema change, or if a module that is not resumable takes over 5 s to close.

## When older versions are gone

Once its requests and its attempts at tasks have ended, the old version stays whole for up to 30 s more, until its background work has returned and the calls, writes
and goroutines that outlasted their requests have ended. Its modules then have 90 s to close, and may write to tables meanwhile. The rollout waits for both on
every machine that holds a lease. A build that was judged bad also finishes its requests, but then gets only about one lease for both, whatever an older version is still doing. Every store shard is then told to refuse the old version's writes, even if it stands by.

So a rollout ends once the old version can neither serve nor write to a table. Its code may still run on a machine that is paused or cut off, and
write to your own database. So `OlderVersionsGone` becomes true only when every listed machine has said that its older processes have exited.

A machine that is down keeps it false, and `placewell status` names that machine in the notice `old_version_may_run`. Bring the machine back, or
make sure that it is switched off and run `placewell remove MACHINE`.

A node that takes a machine's name answers for that machine only if it shares two of these with it: the address, the `--dir` and the running kernel. Otherwise the earlier machine
still keeps `OlderVersionsGone` false. `remove` then clears the earlier machine and spares the one that is up. It revokes neither, since their certificates have one name.

After the managers are restored or recovered, it stays false with the same notice, since they may have
forgotten a machine. Once every machine is either listed in `placewell status` or switched off, run `placewell remove --unlisted`.
