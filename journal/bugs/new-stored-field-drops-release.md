# Fixed: a new stored field dropped a good release

- **Found by:** a tester, which is a model. Saving an unchanged profile differed in `write:profiles`.
- **Cause:** A write that left the bytes as they were was no change, so only the new version seemed to write.
- **Fix:** Each copy is compared in what it leaves of every record that any of them changed. See [the design](../true-trials.md).
- **Tests:** `TestARecordIsComparedInWhatEachCopyLeavesOfIt`.
