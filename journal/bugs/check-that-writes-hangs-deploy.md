# A check that wrote held its deploy, with no cause given

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** A `Check` returned the error of a `Put`. The deploy said "running the program's checks" until its patience ran out.
- **Cause:** A write before the cut is a refusal, and a check that is refused was tried again for ever, in silence.
- **Fix:** A check's write, in any process that it calls, gets an error that is no refusal, and so fails the check at once. A check that is refused for any other reason for 30 s has failed too, and the deploy gives the cause.
- **Cost:** An outage of the store of over 30 s drops a deploy whose check reads a table.
- **Test:** `TestACheckThatIsAlwaysRefusedFails`.
