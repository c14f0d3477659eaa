# Open: a large record cannot be written during a two-way change

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** Every update of a 600 KiB record failed until the rollback window closed. After a rollback, the form that stays behind still
  counts.
- **Cause:** The store's limit of 1 MiB is for the record, which holds each form in full.
- **Fix:** None. The write fails with an error that gives the sizes, and nothing is lost. The manual now states the limit.
- **Test:** `TestALargeRecordCanBeWrittenDuringATwoWayChange`, as an expected failure.
- **Notes:** I weighed three fixes and built none. A higher limit in the store changes its frames, moves and backups, which servers of v0.5.0 must
  still read. Storing one form as a difference from the other needs a record format that the old version's library cannot read, and that version is
  the reason for the second form. Dropping a form to make room would lose acknowledged fields.
