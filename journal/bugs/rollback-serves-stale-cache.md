# A rollback served a stale cache

- **Found by:** a model, in an earlier round.
- **How it showed:** An adopted module answered from a cache that the rolled-back version's writes had passed by.
- **Fix:** Its case passes on the rebuilt code, in which a module that is not `Resumable` is closed when its version has drained, and a rollback opens
  it afresh. The cost is the time of its `open`.
- **Test:** `TestAStandbyDoesNothingAndRemembersNothing` in `e2e`.
