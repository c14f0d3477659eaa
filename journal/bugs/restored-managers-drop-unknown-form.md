# A rebuilt program erased a form that restored managers did not know of

- **Found by:** a model reading the catalog, while it moved the merge of two forms into the library.
- **How it showed:** v0.6.0 changed a table's type, and wrote records in both forms. The managers were then restored from a backup that was older than the change.
  A rebuilt program with the old type was accepted with no `--allow-breaking`, and its sweep would have erased the newer form of each record.
- **Cause:** The managers read a table's records only if a shard's seal contradicts their log. Both list only the least set of forms that a record has, which was the old form in both.
- **Fix:** A table that has hashed records counts as disputed until it has been read, and again after any restore.
- **Test:** `TestUpgradeErasesNoFormThatRestoredManagersDoNotKnow`.
