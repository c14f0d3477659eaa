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

**The fence.** A standby refuses writes in the process, and the store's floor rises only when it exits. Raising the floor at once would have refused the writes that modules
make as they close, and would have made the standby of an overtaken drain a second mechanism. A process that misses the order loses its lease, as before.

**What cannot be adopted.** A module that reads `Version` when it opens may report the old number for ever, and one that watches `Draining` from there has shut down. The agent
notices both, and the rollback is then a cold one. A module that does the same from inside a request is not noticed.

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

It has not been measured on separate machines, or with a large program.
