# A rollback was refused because a table had gone with its only setting

- **Found by:** a model, by reading. It was never released.
- **How it showed:** A deploy removed the nested setting `m.r.b`, and the file lost `[m.r]` with it. The rollback was refused, and said that `m.r` had changed.
- **Cause:** Without that setting, the earlier file had an empty table, which differs from none.
- **Fix:** The files agree if they do so either with the emptied tables or without them. An entry of a map always counts.
- **Test:** Two new rows of `TestARollbackCarriesTheSettingsThatItsBinaryKnows` failed before the fix.
