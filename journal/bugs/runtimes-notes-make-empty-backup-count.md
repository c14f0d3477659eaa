# An empty store's backup could replace the last good file

- **Found by:** a model testing backups, by reading. It was shown in a test.
- **How it showed:** A backup with no records replaces no larger file. But a new store gets the runtime's notes on indexes, jobs and walks as soon as
  a build runs, and those counted as records.
- **Cause:** Every space was counted.
- **Fix:** The runtime's own notes are left out of the count.
- **Cost:** None.
- **Test:** `TestAFileWithOnlyTheRuntimesNotesCountsAsEmpty`.
