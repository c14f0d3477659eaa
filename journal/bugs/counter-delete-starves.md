# counter-delete-starves

**Found by** a model testing situations from public bug reports. While a counter sold 40 a second, each `Delete` of it was refused after 10 s.

**Cause.** A deletion waited for a moment with no holds, and nothing kept new ones away.

**Fix.** A deletion that waits closes the counter to new holds for a second, and renews that while it asks. The time is in the counter's row, so it binds every server of a PostgreSQL shard.
A transaction that already has a hold goes on.

**Cost.** Other transactions wait for the holds that are open as a deletion begins, and for up to a second after it has given up. A shard in the format of v0.7.0 behaves as before.

**Test.** `TestABusyCounterCanBeDeleted`, `TestACounterOpensAgainOnceItsDeletionHasGivenUp`.
