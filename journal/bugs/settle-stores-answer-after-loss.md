# Open: a `Settle` that is under way at a loss stores an answer for lost work

- **Found by:** a model testing the store on real processes.
- **How it shows:** `Settle` waited for its key's shard while the shard with its work was restored. It returned true, and the retry was told `done`.
- **Cause:** `SettleLater` takes whatever revision it finds. Nothing ties the answer to the time at which the program saw its work.
- **Why it is open:** There was no time to try a fix. Giving up when the revision changes would pass the test, but miss a loss that comes before the first read.
- **Test:** `TestASettlementThatMeetsALossStoresNoAnswer` is expected to fail. It stands in for the loss by renumbering the key.
