# A giver whose rows were being put back granted its slots as empty

- **Found by:** a model testing the operator's tools.
- **How it showed:** During `shard add`, an operator ran `DELETE` and, 0.3 s later, `INSERT` from a copy. Up to 2,612 of 20,000 records vanished with no problem in
  `status`, and the giver's server panicked.
- **Cause:** The mover took the empty table for empty slots, and the missing map for a map.
- **Fix:** Each read of a step checks that its slots are still leaving, [in the same era](move-grants-slots-whose-pages-a-restore-lost.md). And a PostgreSQL
  transaction is refused if the origin row has changed since it began.
- **What failed:** With only the first check, the script still lost records in one run of seven. A batch that overlapped the `DELETE` could write the shard's settings
  back, and the table then passed for a shard with no records. I found that by reading, and showed it in a test, but not in that run's logs.
- **Cost:** One more small statement in each commit to PostgreSQL, within the same round trip.
- **What is left:** A restore that commits the shard's settings before its records looks like a finished one. The manual says to put the rows back with one statement or transaction.
- **Test:** `TestAGiverThatIsEmptyForAMomentGrantsNothing` and `TestATransactionIsRefusedIfTheRowsAreReplacedUnderIt` failed before their fixes.
