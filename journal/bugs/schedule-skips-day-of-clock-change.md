# schedule-skips-day-of-clock-change

**Found by** a model testing tasks, indexes and schemas. In Africa/Cairo, `* * * * FRI` sent nothing on the Friday that has no midnight.

**Cause.** A schedule for every hour was handed to the cron library with its zone, and the library passes over such a day.

**Fix.** The library is asked only about fixed offsets, one period of the zone at a time.

**Cost.** None.

**Test.** `TestSchedulesThroughChangesOfTheClocks`.

The first version hung on 31 December 2040. Beyond a zone's table, `Time.ZoneBounds` ends a leap year after 365 days.
