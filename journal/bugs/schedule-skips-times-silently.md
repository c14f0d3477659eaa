# A schedule skipped times without a word

- **Found by:** a model that compared the manual with the brief.
- **How it showed:** After an outage that spanned two times of a schedule, only the second was sent. Nothing told anyone of the first, such as a day's invoices.
- **Cause:** Sending only the last time was meant, since a schedule for every minute would otherwise flood a module that has just come back. The report had been left out.
- **Fix:** The replica that sends the last time logs the others, and gives the notice `schedule_skipped`. It does so before its commit, so a crash cannot lose the log's line.
- **Cost:** If that commit aborts, the times are reported twice.
- **Test:** `TestAScheduleSendsOnlyTheLastOfTheTimesThatItMissed`.
