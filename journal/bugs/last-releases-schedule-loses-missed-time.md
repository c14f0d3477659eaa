# A schedule of a v0.9.0 build loses its missed time when it is removed or changed

- **Found by:** a tester, which is a model. It is a remainder of [a wider bug](removed-schedule-loses-missed-time.md).
- **How it shows:** A time passes while the module of a v0.9.0 build is down. The next build has the new library, and removes or changes the schedule. That time is neither sent nor reported.
- **Cause:** A build of v0.9.0 describes no schedules, so the managers have no period for it, and nothing says until when its schedule served.
- **Not fixed.** To send the time would be a guess, since that build may have dropped the schedule long before. A runner could report it in `schedule_skipped`.
- **Test:** `TestAnEarlierReleasesScheduleSendsOrReportsTheTimeThatItHadMissed`, an expected failure.
