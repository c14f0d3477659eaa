# A gateway heard late, or never, that a shard had lost writes

- **Found by:** a model reading the code. Neither fault was shown on a running cluster.
- **How it would show:** A gateway replays a stored `done`, or calls a running request `done`, although the managers know that a shard may lack its writes.
- **Cause:** The news was one flag in a node's orders. The leader sends no orders while many machines are missing, as after an election. And a second shard's loss did not change the flag,
  so a request that began between two losses counted as later than both.
- **Fix:** The orders list the shards, and each new one moves the gateway's mark. The leader sends the list ahead of everything that can hold orders back. A node that has had no orders
  from this leader gets a bare warning, and keeps the orders that it has. A node of v0.7.0 gets none, since it would take the warning for an order to run nothing.
- **Cost:** None while no shard lacks writes.
- **Tests:** `TestARequestThatBeganBetweenTwoLossesIsNotDone` and `TestANodeIsWarnedOfLostWritesAndKeepsItsOrders`.
