# A new schedule lost its first time in an outage

- **Found by:** a tester, which is a model. The shard of the schedule's record was down from the cut until after its first time, and nothing was sent or reported.
- **Cause:** A schedule began when a runner could first write its record.
- **Fix:** It begins at [the cut that began its period](../schedule-periods.md). A changed schedule first sends the last time that the old one had missed, which was lost in the same way.
- **Test:** `TestAScheduleBeginsAtItsCutThoughNoRunnerCanWriteThen` and `TestAChangedScheduleSendsWhatTheOldOneHadMissed`.
