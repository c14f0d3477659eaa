# A schedule that returned ran for a time at which it was absent

- **Found by:** a tester, which is a model. A release took a schedule out, one of its times passed, and the release that brought it back ran that time at once.
- **Cause:** A version without the schedule writes nothing to its record, so the gap looked like an outage of the module.
- **Fix:** The managers keep [each schedule's period](../schedule-periods.md), and a runner sends no time before that began.
- **Test:** `TestAScheduleThatReturnsSendsNoTimeFromItsAbsence` and `TestAPeriodLastsWhileEveryVersionHasItsSchedule`.
