# The status and the dashboard did not say what was happening

- **Found by:** a model that watched the page through faults.
- **How it showed:** A dead or drained zone was never named. The forecast silently became one for a second zone. An overload read like a bad build, beside "Conditions: none". With every node dead, the page said "Moving",
  and tasks read "Running". After the managers had been paused, a steady 110 requests a second read 0, 967, 405 and 285. The advice for a shard with two members down was cut off in the middle of its command.
- **Cause:** Each figure described one part, and nothing drew a conclusion from them. The rates counted requests that had been refused during the pause in the few seconds after it. The leader's own notices were cut to the length that is allowed for a program's.
- **Fix:** `admin.Status.Headlines` derives the sentences from the status alone, so the command and the page cannot disagree, and a leader of v0.8.0 gets them too. It says what was measured, and names CPU as the cause only above 85%.
  A report that covers more time than the recent figures do counts in no rate. Only machines' notices are cut.
- **An option that lost:** a notice for each case. A notice belongs to one member and is raised when something changes, but "the rest carry the load" is about all of them, and changes every second.
- **Tests:** `TestHeadlinesSayWhatIsHappening`, `TestStatusNamesADeadZoneAndADeadFleet`, `TestTheFirstScreenNamesADeadZoneAndAnOverload` and `TestTheRequestsOfAPauseMakeNoRate`. The pause was not repeated on real processes.
