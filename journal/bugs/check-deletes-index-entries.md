# A build that never served deleted the serving version's index entries

- **Found by:** a model testing the core, by reading, and then a test.
- **Cause:** `List` deletes each entry that its record does not need, and asked nobody's leave. A `Check` of a build with a wrong conversion found that no record needed its entry.
- **Fix:** `List` deletes entries only while its version may write.
- **Test:** `TestAVersionThatMayNotWriteDeletesNoEntry`.
