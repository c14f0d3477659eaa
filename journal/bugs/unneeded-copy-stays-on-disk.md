# A copy that its member did not need stayed at its source for five minutes

- **Found by:** `TestADiskThatIsShortOfRoomStillGivesACopy`, which failed once while it waited for a copy's files to go.
- **Cause:** A member tells the source only of a copy that it has installed. In that run the third member had fetched 10,493 bytes, where one copy is 4,100 to 5,200.
  So it had taken a second, which it no longer needed. The source kept that, and all the log after it, until it was idle.
- **Wrong guess:** We first suspected the member that the test empties, whose word can be lost. 72 runs on busy cores repeated nothing.
- **Fix:** A leader drops the copy of any trusted member whose log has reached it, which covers both.
- **Test:** `TestALeaderDropsTheCopyOfAMemberThatHasCaughtUp`.
