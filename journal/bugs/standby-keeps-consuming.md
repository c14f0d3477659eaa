# A standby went on taking messages

- **Found by:** a model, in an earlier round.
- **How it showed:** A consumer that `open` had started ran on the old build for as long as the standby lasted, since every module stayed open.
- **Fix:** Its case passes on the rebuilt code, in which a module that is not `Resumable` is closed when its version has drained, and a rollback opens
  it afresh. The cost is the time of its `open`.
- **Test:** `TestAStandbyDoesNothingAndRemembersNothing` in `e2e`.
