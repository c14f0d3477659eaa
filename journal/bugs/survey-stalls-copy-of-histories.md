# No deploy's expiry reached the store during a survey

- **Found by:** a model testing the operator's tools.
- **How it showed:** A deploy removed an expiry while the managers were reading a large table. They were lost 10 s later, and once restored they
  deleted 200 of 200 records by it.
- **Cause:** One job copied the histories to the seals and surveyed the tables.
- **Fix:** The copy is a job of its own, and a survey's mark outlasts it. The cut also [waits for the copy](older-managers-apply-shorter-expiry.md).
- **Cost:** One more look at the shards for each survey.
- **Test:** `TestASurveyDoesNotHoldUpTheCopyOfTheHistories`.
