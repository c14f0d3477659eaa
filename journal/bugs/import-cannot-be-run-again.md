# An import could not be run again

- **Found by:** a tester, which is a model.
- **How it showed:** A second run called the first one's records other values, if they held a map that gob writes, or a time in a fixed zone named CET.
- **Cause:** It compared two fresh marshallings, which vary, and it guessed the kind of a zone.
- **Fix:** The record has the line's own bytes, and other spellings are compared by what the methods read. An export says which kind of zone a name is.
- **Test:** `TestAnImportCanBeRunAgainThoughItsTypeVaries` and `TestWhatIsExportedIsImportedUnchanged`.
