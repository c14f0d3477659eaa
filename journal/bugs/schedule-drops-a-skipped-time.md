# schedule-drops-a-skipped-time

**Found by** a model, by reading. It was never released.

**Cause.** On the night when the clocks go from 02:00 to 03:00, `0,30 2 * * *` sent its first time at 03:00. It then looked for a time after 03:00, and so never sent 02:30.

**Fix.** For two hours after such a change, the search begins at the time that the clocks would have shown without it.
It takes the earliest instant, since a skip of 30 minutes puts 02:15 behind 02:40. A second model found that the first fix still lost such a time.

**Test.** `TestSchedulesThroughChangesOfTheClocks`.
