# After a `shard reset`, a clean restart of PostgreSQL ended every stored answer

- **Found by:** a model testing recovery.
- **How it showed:** A shard was reset on a new database in the same instance. At the instance's next restart, 20 stored answers became `unknown`.
- **Cause:** The witness shard still held the old shard's time, under the same start of the instance.
- **Fix:** The witness is gone; see [the roll call](postgres-second-restore-replays-lost-write.md).
- **Cost:** None.
- **Test:** `TestRestartsThatEveryServerSawAreNoLoss`, and the find's script.
