# Open: a write in doubt is applied twice if its key moves and the giver is restored

- **Found by:** a model testing the store on real processes.
- **How it shows:** A PostgreSQL shard's server died as it committed an `Update`, and the writer paused. A `shard add` moved the key, and the old shard's rows were
  put back to before the write. The `Update` appended its item twice.
- **Cause:** The record moves, but its verdict stays with the giver, which loses it. The giver then answers `Elsewhere`, which means that no copy was applied.
- **Why it is open:** There was no time to try a fix.
- **Lead:** In a store of several shards, answer `Outdated` to a later try that has no verdict, if it was issued before the shard's last loss. The shard's time
  goes back with its rows, so the ticket's date alone may not show that.
- **Test:** `TestARestoredGiverSendsNoWriteInDoubtElsewhere` is expected to fail.
