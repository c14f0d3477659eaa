# The booking example left customers without an answer

- **Found by:** a model testing under stress.
- **How it showed:** After a shard paused for 7 s, 24 customers were told `unknown` for good.
- **Cause:** A booking that could not be written down within its request was known to no sweeper.
- **Fix:** The desk goes on after the request. It repeats a write that is in doubt, or settles the key as not booked.
- **Cost:** None. A crash at that moment still leaves the key unknown, as the example now says.
- **Test:** `TestAStepIsRepeatedAfterItsRequestHasEnded`.
