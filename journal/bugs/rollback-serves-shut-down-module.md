# A rollback served a module that had shut itself down

- **Found by:** a model testing calls.
- **How it showed:** A module that had followed `Draining` was adopted as it was, and failed every request.
- **Fix:** Its case passes on the rebuilt code, in which a module that is not `Resumable` is closed when its version has drained, and a rollback opens
  it afresh. The cost is the time of its `open`.
- **Test:** `TestAStandbyDoesNothingAndRemembersNothing` in `e2e`.
