# A deploy waited 150 s for a standby whose background work never ends

- **Found by:** the long audit, whose `deploy` was killed after its 150 s. The manual allows 30 s for background work and 90 s for closing.
- **Cause:** An exiting process closes a module whose work hangs after those 90 s, and gets 30 s more for that. The manager allowed that time to a standby too, which stays and begins no such `Close`. The work was that of a `Resumable` module, so the standby was never given up.
- **A wrong guess:** We thought that the deploy waited for the node to kill the process. With a module that cannot resume, it ended after 121 s, as it should.
- **Fix:** A standby gets the 90 s and one lease.
- **Tests:** `TestAStandbyIsNotGivenTheTimeOfALateClose`, and `fails beside an old process` in the long audit's `BrokenSitesAreRolledBack`.
