# Nothing expired after a file's restore until a write came

- **Found by:** a model testing recoveries and upgrades, as a lead.
- **How it showed:** 200 records that were to be kept for 20 s were all there 54 s after the restore, and gone 4 s after one write.
- **Cause:** A shard's calendar began with the first record that it dated, and the records of a file have their dates already.
- **Fix:** A pass of expiry begins the calendar too.
- **Cost:** None.
- **Test:** `TestRecordsFromAFileExpireWithoutALaterWrite`.
