# The standby, and a rollback that adopts it

**Problem.** A rollback took 12 s and the program's start, and 232 s with a dead machine and a route of `Timeout(3m)`. The goal was 1 s. A rollback is a new, higher
version, every connection proves its version, and the requests of the old number may still be running when it is needed.

**Options.** Only the last was built.

- *An alias.* The processes keep their first number for good, and only rights and headers use the new one. Versions are then out of order everywhere: floors, statuses,
  the planner. A node of v0.4.0 that returns could never connect to them.
- *A second set of connections.* Each process gets a router for the new number. No message changes, but the whole mesh shakes hands at once on busy machines, and a
  process belongs to two versions in the supervisor.
- *Renaming when the rollback starts.* If it is then aborted, the old number is gone and its requests have no version.
- *Renaming at the cut* (kept). The rollback stays queued until one log entry starts it and cuts to it. Its orders name the version that it adopts, and the supervisor and the
  routers change their number in place. Before that entry nothing has changed, and after it the version is like any other: a node that missed it starts fresh processes.
  Each request and call carries its version, one byte, so one that outlasts both cuts keeps its own.

**Only what says that it can resume stays open.** At first every module stood by. An outside check then found four faults, all absent with `--standby 0`: a `Close` that overwrote
an acknowledged value, a write-through cache that answered its old value for good, a consumer that took half of the messages, and background work that ran twice. The runtime cannot see
any of these, so guessing from calls to `Version` and `Draining` was deleted, and a module now declares `Resumable`.

| What a standby does with the other modules | Why it lost or won |
| --- | --- |
| It stops any process that holds one. | One small cache would cost the rollback the start of every large module beside it. |
| The manager takes them out of the plan. | The planner would repair the gap, and every connection would close and open again. |
| The process closes them, and reopens them before the rollback's cut (kept). | It lists them as running, so the plan and the connections stay. A process that missed the order reopens them when it is adopted. |

A program with no resumable module has no standby, which covers every build of v0.5.0's library.

**The fence.** A standby refuses writes in the process, and the store's floor rises only when it exits. A module that closes for the standby may write until the lease that its process
held at that moment ends, which is the rule for a version that exits. A resumable module may never write again under that version. A process that misses the order loses its lease.

**A rollback waits for nothing that it can do without.** With at most two versions, a rollback with no standby waited 26 to 60 s for the older version's longest request, and a fix waited
84 s behind stuck background work. Killing those requests would break a promise, so a rollback and the deploy after it start beside them, where a machine has the memory.
A rollback also goes on without a module that does not open. The process lists it as running and refuses its calls, because a process is sent work only once it lists its whole shape.
The risk is a module that still worked in the bad version and cannot open in the earlier one. The command names it, and the rollback can be undone.

**Settings.** A rollback used to restore them, and so brought back a revoked key. Keeping the serving file whole fails whenever the bad build added a setting, since unknown settings are errors.
So each binary lists the settings that it knows, and a rollback keeps the serving values of those. A new field inside a nested table is not noticed, and then needs `--with-settings`. [Secrets](secrets-apart.md) have since replaced this.

**A dead machine.** The drain waited for a silent gateway's longest route timeout, in case it was still answering. But a gateway checks its lease before every reply, so it
is owed nothing once that has ended. The drain now waits for the lease alone, and a holder leaves the logged roster one lease later, which is what a new leader starts from.
The simulation's rule was changed to match: it protects the requests of a node whose lease has not lapsed since they began.

**Overtaken deploys are dropped,** not renumbered: they were given before anyone knew that the release was bad, and are likely to contain the same fault.

**A rule that the design needed.** A grant says when the newer of two versions opens, and not when the older does. That was safe while a drain lay between any two cuts. A rollback
must therefore wait for the last cut's instant; without that wait the simulation goes back a version at seed 79.

**Measured,** from starting `placewell rollback` to the first answer, with 3 to 5 machines as real processes on one busy host (`go test -C e2e -run 'Standby|Rollback' -v`):

| adopted, a machine dead, a drain and a deploy overtaken | adopted, just after the leader was killed | started afresh, a small program |
| --- | --- | --- |
| 0.47 s | 0.70 and 0.72 s | 1.6 s |

With one of two modules reopened, the rollback served after 0.52 s, and with no standby after 0.9 to 1.2 s, even beside an older version's unfinished request or a stuck one
(`go test -C e2e -run 'Standby|Rollback|Stuck' -v`, 3 machines on 4 cores).

It has not been measured on separate machines, or with a large program.
