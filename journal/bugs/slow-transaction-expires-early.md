# The record of a slow transaction expires early

- **Found by:** a tester, which is a model, with no fault. A transaction wrote a record with `KeepFor(5 s)`, worked for 4 s and committed. The record was gone 1.5 to 2.9 s later.
- **Cause:** The shard dated the record's next row when it took the lock, and applied that row unchanged.
- **Fix:** It dates the row when it applies it, which is never before the commit. That covers a staged commit that waits for a shard, and a lock that a move or a restore brings along.
- **Test:** `TestARecordsExpiryCountsFromWhenItsLockIsResolved`.
