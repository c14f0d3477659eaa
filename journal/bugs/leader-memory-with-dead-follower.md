# leader-memory-with-dead-follower

**Found by** a model testing the store. With a follower down under 20 MB of writes a second, the leader took 1,383 MiB, against a stated 806.

**Cause.** It kept 512 MiB of log for that follower, and the collector doubled it.

**Fix.** It keeps 128 MiB. The case peaked at 609 MiB.

**Cost.** A follower that is over 128 MiB behind needs a copy of the state, and catches up only if less than that is written while the copy travels.

**Later.** It still passed its bound in one run of four. A leader now keeps no log in memory for a follower, but [reads it back from disk](../catch-up.md).

**Test.** `TestRuleOldLogIsReadBack` and `TestTheLogForAMemberThatGetsNowhereIsBounded`; the case measures the process.
