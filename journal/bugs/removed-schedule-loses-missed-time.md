# A removed schedule loses the time that it had missed

- **Found by:** the model that wrote [the periods of schedules](../schedule-periods.md), by reading. Another reproduced it.
- **How it shows:** A schedule's time passes while its module or shard is down, and a deploy then removes the schedule. That time is neither sent nor reported.
- **Cause:** Only a runner whose kind has a schedule reads the schedule's record.
- **Not fixed.** The managers could keep the period that has ended, with its cut. A runner of the kind would then send what is left, as it does after a changed schedule, and a notice would report it if the kind has gone too.
- **Test:** `TestARemovedScheduleSendsOrReportsTheTimeThatItHadMissed`, an expected failure.
