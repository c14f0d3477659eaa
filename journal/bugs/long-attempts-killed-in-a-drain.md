# long-attempts-killed-in-a-drain

**Found by** a model, by reading, and then on real processes. Of 30 attempts that took 135 s under a `Timeout` of 3 minutes, a rollout killed all, and a drain or a
node's restart killed that machine's. It was never released.

**Cause.** The manager allowed a drain to last for a task's `Timeout`, but asked only the gateways whether it was over. An attempt therefore counted as background
work, which gets 30 s to end and 90 s to close, and the processes that it called could close after the first 30 s. A process that stopped gave it 90 s.

**Fix.** An attempt counts as a request wherever requests are awaited. A process reports the oldest version for which it has a runner, and its node does not call
that version drained. A stopping process waits for its attempts before it closes a module, and `Program.LongestTimeout` includes tasks.

**Tests.** `TestAnAttemptIsAwaitedLikeARequest`, and the audit's `TestTasksThatOutliveADrain`.
