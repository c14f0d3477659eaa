# A version that removed an index needed every shard whenever a process started

- **Found by:** a model, by reading.
- **How it would show:** Days after that deploy, a process restarts while one shard is down. It refuses every write to the table, on any shard.
- **Cause:** Each process ended the index's epoch before its first write, in all 32 copies, for the version's whole life.
- **Fix:** A sole writer has no epoch to end, since the floor refuses the former readers.
- **Test:** `TestNoEpochIsLeftToEndOnceItsReadersHaveGone`.
