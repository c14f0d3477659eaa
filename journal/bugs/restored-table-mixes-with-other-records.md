# `restore table` mixed two instants in one table

- **Found by:** a model that tried it on a real cluster.
- **How it showed:** A second restore under one name, to an earlier instant, said that the table has 374 records. It had 1,323.
- **Cause:** Only a key that both had, with different values, was refused.
- **Fix:** Before it writes, the command requires each record of the new table to be one that it would write.
- **Test:** `TestARestoredTableIsNotMixedWithOtherRecords`.
