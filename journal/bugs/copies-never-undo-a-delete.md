# Fixed: a Delete was not undone for copies

- **Found by:** a tester, which is a model. A release that deleted the wrong key passed 300 samples.
- **Cause:** A `Delete` does not read, so the undo took the record to have been absent.
- **Fix:** A sampled request deletes on the condition of what it has found, and so learns that. Old copies must also write where their request did. See [the design](../true-trials.md).
- **Tests:** `TestAWriteThatReadsNothingIsUndoneToo`, `TestCopiesThatTakeAnotherPathThanTheirRequestAreNotTried`.
