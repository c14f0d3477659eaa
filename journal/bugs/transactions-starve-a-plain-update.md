# Transactions starved an Update outside them

- **Found by:** a model that tested the store's half of transactions.
- **How it showed:** While 30 transactions queued for a record, a plain `Update` of it never won. `Get` and `Scan` took under 25 ms.
- **Cause:** The update waited for a lock, lost to its owner's write, and found the next transaction's lock when it came back.
  The turn that a loser gets held back only other updates.
- **Fix:** An update that has waited and then lost keeps transactions off the key until it wins, or for one turn of 25 ms.
- **Test:** `TestAnUpdateGetsItsTurnAmongTransactions`.
