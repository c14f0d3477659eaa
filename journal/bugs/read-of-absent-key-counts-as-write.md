# read-of-absent-key-counts-as-write

**Found by** a model testing a record of requests against the promises. Bookings that each read two absent keys of an empty table aborted each other, 513 times in 1,000.

**Cause.** A commit locked all but one of its absent keys, and a check failed at any other transaction's lock, even one with no write. So an `Update` that changed nothing aborted readers too.

**Fix.** A check fails only at a lock that has a write. If the owner writes later, its own checks come later still, so it is ordered after the reader. [Commits no longer lock absent keys](readers-of-absent-keys-abort-each-other.md) either.

**Cost.** A check that meets a lock reads one more row.

**Test.** `TestALockSpoilsAReadOnlyOnceItsOwnerWrites`.
