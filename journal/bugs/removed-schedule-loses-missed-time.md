# A removed schedule loses the time that it had missed

- **Found by:** the model that wrote [the periods of schedules](../schedule-periods.md), by reading. Another reproduced it.
- **How it shows:** A schedule's time passes while its module or shard is down, and a deploy then removes the schedule. That time is neither sent nor reported.
- **Cause:** Only a runner whose kind has a schedule reads the schedule's record.
- **Fix:** The managers keep a period with no schedule for such a kind. Its runners send what is left, as after a changed schedule, or report it if the task no longer takes a time. So does the schedule's return.
- **Still open:** If the deploy removes the kind too, nothing can run that time, and nothing reports it. The managers would have to read the schedule's record after the cut.
- **Tests:** `TestARemovedScheduleSendsOrReportsTheTimeThatItHadMissed` and `TestAScheduleThatReturnsSendsTheTimeThatItHadMissedBeforeItsAbsence`.
