# A rollback gave a list's items one another's settings

- **Found by:** a model trying to break the fixes.
- **How it showed:** A release dropped a field of a list's items, and reordered the list. `rollback` exited 0, and sea freight had the surcharge of air. With an
  added item, all had none.
- **Cause:** Items were paired by their places if the lengths agreed, and otherwise not at all.
- **Fix:** An item is paired with an earlier one only if they agree in all that both binaries know. If an item or a map's entry needs an earlier value and has
  no earlier self, the rollback is refused and says what to do. A setting with a dot in its name, which the same tester suspected, is now kept too.
- **Cost:** That rollback needs `--with-settings`, or a deploy of the earlier binary with a file. The runtime's own rollback is not affected.
- **Test:** `TestARollbackGivesNoItemAnothersSetting` and `TestARollbackKeepsASettingWithADotInItsName` failed before the fix. The row "in a list" of the older
  test asked for pairing by place, and now has items that agree.
- **Superseded:** A rollback no longer merges two files, so it refuses wherever it would need values from both.
