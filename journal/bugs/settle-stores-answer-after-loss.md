# A `Settle` that was under way at a loss stored an answer for lost work

- **Found by:** a model testing the store on real processes.
- **How it shows:** `Settle` waited for its key's shard while the shard with its work was restored. It returned true, and the retry was told `done`.
- **Cause:** `SettleLater` takes whatever revision it finds. Nothing ties the answer to the time at which the program saw its work.
- **Fix:** Its write carries the program's version, and a new [generation](../generations.md) fences every earlier version on every shard.
- **Not covered:** A build with the library of v0.6.0 sends no version. Its process loses its lease, but a `Settle` that it has already begun can still land.
- **Test:** `TestASettlementThatMeetsALossStoresNoAnswer`, and the store's simulation, in which a quarter of the keyed requests are settled up to 20 s late.
