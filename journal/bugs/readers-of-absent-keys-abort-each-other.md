# readers-of-absent-keys-abort-each-other

**Found by** a model testing situations from public bug reports. Eight clients only read the same three absent keys, and 20 of 800 requests were aborted.

**Cause.** A commit must show that its absences held at one moment, since a record may come and go. It did so with exclusive locks, taken side by side, so readers queued and deadlocked.

**Fix.** A deletion leaves a stamp in one of 4,096 rows of its shard, and a check of an absent key returns that. Two rounds of checks with the same stamps show the moment, with no lock or write.
After four rounds that differ, or at a shard in the format of v0.7.0, the commit locks the keys one by one, in order.

**Cost.** Each deletion of a table's record writes one more small row.

**Test.** `TestAbsentKeysAreLockedOnlyWithoutProofsAndThenInOrder`. `TestAbsencesMustCoincide` catches three mutants of the new rule.

Ordering the locks would have ended the aborts by itself, but readers would still have taken turns at a key that nobody writes.
