# A check of indexes, counters' keys, turns and rollbacks' settings

A model that wrote none of this code read it and ran it, on a shared host. The verdicts are model-labelled.

## Found

- [A table's copy outran its index](bugs/copied-table-outruns-its-index.md), and [a changed conversion misled one](bugs/changed-conversion-misleads-an-index.md).
- [A removed index needed every shard](bugs/removed-index-needs-every-shard.md).
- [Goroutines that shared a context failed by timing](bugs/goroutine-misses-its-transaction.md).
- [A rollback was refused for an emptied table](bugs/rollback-refused-for-an-emptied-table.md).

## What held on real processes

| Trial | Result |
| --- | --- |
| Restores of the managers, of the store to an instant, and of a table, each with entries missing | The index refused until it was right. |
| Rollbacks that adopt a standby, with an index added and removed, under load | No list was wrong. |
| 16 clients of two machines move two records between groups | None of 640 writes failed on either engine, and the index was right. |
| Expiry, on both engines | The records left the index. |
| A deploy during a copy of 200,000 records, after the fix | An unrelated one let it finish. One that indexed the table stopped it at 86,911, and the index had them all. |
| Two processes with updates of 40 ms on one key, while a shard is upgraded from v0.6.0 | None failed. In 3 s they won 75 and 2 before the upgrade, and 25 and 26 after it. |

The first four are now scenarios. `Counter.Scan`, `Counter.Delete` and `export --counter` were only read, and showed no fault.

## Replaced tests

- Two tests of transactions had been given `state.Outside`, which hid the shared context's failure. They are as they were before.
- `TestNoGoroutineCanUseTheContextThatABodyHasBorrowed` required that failure. Its steps are now made by a body's descendants, and no longer by an older goroutine.
- Five cases of a rollback's settings expected a merge, and now expect a refusal. That is strict for the new rule, which promises less: if a bad release both rotates
  a key and removes a setting, the runtime's rollback now brings back the earlier key.
