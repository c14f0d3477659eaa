# A leader that could give no copy kept the lead

- **Found by:** a model testing replication and healing.
- **How it showed:** One sector of its OPTIONS file was zeroed. 99 copies failed in a minute, and the empty member stayed empty.
- **Cause:** Only a damaged table counted as a fault of the source's disk. Pebble reads its options and manifest only when it opens or is copied.
- **Fix:** The source opens each set of files before it offers it, to a member or to a backup. If it cannot make or open one, its disk counts as failing, so it gives way and is replaced.
- **Cost:** One read-only opening of the database for each copy or base.
- **Tests:** `TestALeaderWhoseFilesDoNotOpenGivesWay`.
