# Settings were misread

- **Found by:** a model, in an earlier round.
- **How it showed:** Files that could be meant in two ways were accepted, and read in one of them.
- **Fix:** Its case passes on the rebuilt code, in which such a file is refused.
- **Test:** `TestBadFilesAreExplainedWithoutTheirSecrets`.
