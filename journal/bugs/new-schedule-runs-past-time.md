# new-schedule-runs-past-time

**Found by** a model testing the core. A deploy added a daily schedule 10 s after that day's time, and the task ran at once.

**Cause.** A new schedule began at its shard's instant, which [stands still on an idle shard](restored-tasks-wait-for-a-write.md).

**Fix.** The runner makes such a shard commit before it reads the time.

**Cost.** One write.

**Test.** `TestAScheduleBeginsNowOnAnIdleShard`.
