# late-signal-rolls-back-good-build

**Found by** a model testing the operator's tools. A good build whose bookings take 6 s was rolled back.

**Cause.** A fall was proof after 7.5 s, however long a request takes to count its signal.

**Fix.** It is proof only 5 s after the slowest route's usual answer. A `Job` that counts less often than every 5 s can still be blamed wrongly, as the tester saw once; I did not reproduce that.

**Cost.** A program with a slow route waits longer for that rollback.

**Test.** `TestASignalMayComeAsLateAsTheSlowestAnswer`.
