# A schedule that returns after a build of v0.9.0 runs a past time

- **Found by:** the model that wrote [the periods of schedules](../schedule-periods.md), by reading. Another reproduced it.
- **How it shows:** A build of v0.9.0 has a kind of task but not its schedule, which an earlier build had. The next build has the schedule again, and at once runs its last time from that absence.
- **Cause:** Such a build does not describe its schedules, so the managers cannot tell an absence from an outage.
- **Not fixed.** To assume an absence would lose a time that an outage had delayed at any program's rebuild. It ends with the builds of v0.9.0.
- **Test:** `TestAScheduleThatAnEarlierReleasesBuildLackedSendsNoTimeFromItsAbsence`, an expected failure.
