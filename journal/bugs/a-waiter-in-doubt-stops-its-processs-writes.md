# One write in doubt behind a lock stopped all its process's writes to the shard

- **Found by:** a model that read the store's half of transactions.
- **How it showed:** A connection broke under a write to a record that stayed locked, because its deciding shard was down. After 16,384 more
  writes, the healthy shard's client refused all others, until the first gave up after 10 s. Such a write also ignored the limit of 3 s on a wait.
- **Cause:** `Blocked` was the one verdict that did not bar a write's earlier copies. So the write stayed in doubt, and kept the oldest ticket of the window.
- **Fix:** A write in doubt does not wait. The shard commits its `Blocked` like any other verdict, and the client then waits under a new ticket.
- **Test:** `TestAWaiterInDoubtHoldsUpNoOtherWrite`. In `TestTransactionsInAnyOrder`, late copies now race with the new ticket.
