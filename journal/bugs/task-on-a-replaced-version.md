# task-on-a-replaced-version

**Found by** the model that wrote tasks, which left it open. It was never released.

**Cause.** A process claimed tasks until its node told it of a cut. If the node was paused, that lasted until the lease ended. So a task could fall due after a client had
had an answer from the new version, and run on the old one. The old version could also write its own schedule over a changed one.

**Fix.** Before each claim, and each write of a schedule, a runner asks its node which version a request would get now.

**Not chosen.** Passing the gateway's window down with the lease saves that call, but is wrong. A node gives up the end of its window when the leader recalls
it, and a paused process would wake with the longer one.

**Tests.** `TestAVersionThatHasNotHeardOfACutRunsNothingMore`, and the audit's `TestTasksOfProcessesThatMissACut`.
