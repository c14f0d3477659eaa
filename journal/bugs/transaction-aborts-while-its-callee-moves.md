# A transaction aborts while a module that it calls moves

This bug is open. It is what remains of [an earlier one](keyed-atomic-aborts-while-module-moves.md).

- **Found by:** the model that fixed that one, by reading.
- **How it shows:** A transaction calls a `MaxReplicas(1)` module that takes over 5 s to move. It aborts with no fault, writes nothing, and says so.
- **Cause:** Its body has begun, so the wait counts against the 5 s for which it may hold locks.
- **Not tried:** A longer limit would block every other writer of its keys for the whole move. Running the body again would break the promise that a call runs at most once.
- **Test:** `TestATransactionOutlastsTheMoveOfAModuleThatItCalls`, as an expected failure.
