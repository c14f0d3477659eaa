# A removed field returned unasked after a rollback of its rollback

- **Found by:** a model reading the catalog.
- **How it showed:** A field was removed, the removal was rolled back, and that was rolled back too. The next deploy could declare the name and see the old values.
- **Cause:** The first rollback cleared the field's mark, and only a deploy sets it.
- **Fix:** A rollback leaves the mark alone. A marked field may be declared while the serving build has it.
- **Test:** `TestAFieldStaysRemovedThroughARollbackOfItsRollback`.
