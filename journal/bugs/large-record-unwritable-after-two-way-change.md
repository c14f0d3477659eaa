# A large record could not be written during a two-way change

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests. That closed what this entry left open, as `TestALargeRecordCanBeReplacedAfterARollback` shows.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** Every update of a 600 KiB record failed until the rollback window closed. After a rollback, the form that stays behind still
  counted.
- **Cause:** The store's limit of 1 MiB is for the record, which held each form in full.
- **Fix:** A record that would be over the limit is stored in a second format, compressed with zstd, whose window spans the forms. In trials with
  520 to 1,020 KiB of random bytes, the second copy added from under 300 bytes to about 4 KB. A record that fits is stored as before.
- **Cost:** About 10 ms for each such write, and zstd in the user's binary. Builds of v0.5.0 cannot read the format. So it is not written while
  the managers keep one, and deploying one afterwards needs `--allow-breaking` if its tables have ever had a conversion.
- **Test:** `TestALargeRecordCanBeWrittenDuringATwoWayChange`, `TestARecordIsPackedOnlyIfItMustBeAndMayBe` and
  `TestRecordsArePackedOnlyWhileNoEarlierLibraryCanMeetThem`.
- **What is left:** The write still fails if the forms hold over 1 MiB of different data that does not compress, as when the old version replaces
  such a value after a rollback. `TestALargeRecordCanBeReplacedAfterARollback` is an expected failure. Dropping the other form would lose
  acknowledged fields, and a higher limit in the store would not fit its transactions of 4 MiB without new batches, moves and backups.
- **Notes:** zstd's default level missed up to 158 KB of the repeat. Storing only the old form as current, beside the new fields, needs no new
  format, but a late write of that kind after the sweep would leave a record that the next build cannot read.
