# refused-insert-renews-expiry

**Found by** a model testing tasks, indexes and schemas. A record with `KeepFor(3 s)` was still there after 30 s of `Insert`s that returned `ErrExists`.

**Cause.** One flag meant both that the whole value is replaced and that an unchanged record is written. `Insert` needed only the first.

**Fix.** They are two flags, and only `Put` has the second.

**Cost.** None.

**Test.** `TestARefusedInsertDoesNotRenewItsRecord`.
