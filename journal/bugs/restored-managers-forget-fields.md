# Managers that were new or restored did not know the store's fields

- **Found by:** the model that built the catalog, and a model reading it.
- **How it showed:** After such a restore, `deploy` accepted a field of another type, or one that had been removed since the backup, and `--erase` said that
  there was no such field. If a name had been erased and used again, the refusal of the right build advised erasing its new values. v0.6.0 had refused all of
  these, by the hash in each record. A store from before an erasure also kept the erased values for good, and `export` showed them.
- **Cause:** A record names only its schema's number, and the fields were only in the managers' log.
- **Fix:** Each shard's seal has a copy of the histories, and a store's backup begins with a seal. After a restore the managers join those to their own before any
  build starts. A table with an erasure is then swept again. The build that starts again counts as a rollback, so it removes no field.
- **Notes:** To seal the fields before a deploy, as is done for schemas, would also seal the erasure of a deploy that is then dropped. So erasures follow the cut.
  New fields did too, until they were [sealed ahead of it](older-managers-apply-shorter-expiry.md).
- **Test:** `TestRestoredManagersLearnTheFieldsOfLaterDeploys`, `TestRestoredManagersLearnThatANameWasErasedAndUsedAgain`,
  `TestNewManagersLearnTheFieldsFromTheStoresBackup` and `TestAnErasureOutlivesAnOlderBackupAndIsSweptAgain`.
