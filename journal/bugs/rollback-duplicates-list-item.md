# A rollback served one of a list's items twice

- **Found by:** a model trying to break the fixes.
- **How it showed:** A release renamed the field that names a list's items, and flipped a flag. The rollback served `[sea, sea]` in place of `[sea, air]`.
- **Cause:** This was a regression from [pairing items by their values](rollback-pairs-list-items-by-place.md). Agreeing in one flag was enough, and for any
  number of items.
- **Fix:** In a list that has changed, the pairing must be one to one, and an item with a field that only the serving binary knows is paired with none.
  Otherwise the rollback is refused.
- **Cost:** More such rollbacks need `--with-settings`.
- **Test:** `TestARollbackDoesNotGuessWhichItemIsWhich` failed before the fix.
- **Superseded:** A rollback no longer merges two files, so it refuses wherever it would need values from both.
