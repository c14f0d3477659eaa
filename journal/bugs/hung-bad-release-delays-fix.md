# A bad build that hung held up its fix

- **Found by:** a model, in an earlier round.
- **How it showed:** The fix waited for the bad build's stuck background work to be killed.
- **Fix:** Its case passes on the rebuilt code, in which the deploy after a rollback starts beside older versions. Waiting for a slow `Close` brought
  the delay back at first, to 81 s, so that wait now leaves out every build that was judged bad.
- **Test:** `TestStuckBackgroundWorkDoesNotHoldUpTheFix` in `e2e`, and `TestABuildThatWasJudgedBadHasOneLeaseToClose`.
