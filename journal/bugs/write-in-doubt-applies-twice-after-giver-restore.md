# A write in doubt was applied twice if its key moved and the giver was restored

- **Found by:** a model testing the store on real processes.
- **How it shows:** A PostgreSQL shard's server died as it committed an `Update`, and the writer paused. A `shard add` moved the key, and the old shard's rows were
  put back to before the write. The `Update` appended its item twice.
- **Cause:** The record moves, but its verdict stays with the giver, which loses it. The giver then answers `Elsewhere`, which means that no copy was applied.
- **Fix:** A ticket's date holds only in its [generation](../generations.md), so the restored shard answers `Outdated`, and the writer is told `unknown`.
- **Test:** `TestARestoredGiverSendsNoWriteInDoubtElsewhere`.
