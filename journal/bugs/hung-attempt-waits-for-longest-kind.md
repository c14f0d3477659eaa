# A hung attempt is awaited for the longest timeout of any task

**Found by** a model testing how processes stop.

**How it showed.** An attempt with `Timeout(2s)` hung, and an unused kind of task had `Timeout(1h)`. A healthy module had not closed 190 s after a SIGTERM, a drain or a deploy. With that kind at 2 s, it closed in about 50 s.

**Cause.** `Agent.AwaitAttempts` and a rollout both waited for every runner of tasks, up to the longest timeout of all kinds.

**Fix.** A runner that has been stopped no longer counts once its own kind's attempts are lost. Both waits read that count.

**Test.** `TestAHungAttemptIsNotAwaitedForAnotherKindsTimeout`.
