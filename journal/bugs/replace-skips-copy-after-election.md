# `replace` took a working member's seat before the copy, if there had just been an election

- **How it showed:** Found by a model on real processes, with two million records and a link of 100 Mbit/s. The leader crashed while a spare copied the state
  ahead of a `replace`. The seat moved at once, and the shard committed nothing for the length of a whole copy, about 30 s.
- **Cause:** The copy came first only if the old member was healthy, and for a moment after an election no member is.
  Also, only the source kept the log for such a copy, so its death after the move cost a second copy.
- **Fix:** The copy comes first whenever the leader hears the old member. The leader has its followers keep the log for it.
- **Tests:** `TestAnUnhealthyMemberKeepsItsSeatWhileItsSuccessorCopies` and `TestFollowersKeepTheLogForASuccessorThatCopiesAhead`.
