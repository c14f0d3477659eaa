# A write dropped hidden bytes if it wrote as many others

- **Found by:** a model that tested hidden bytes. Methods that pad what they encrypt dropped a later build's field, and a revert stored a longer default for a name that it lacked.
- **Cause:** Where the content could not be compared, the runtime compared lengths. It also took a prefix or an anagram for the whole.
- **Fix:** Such a write [is refused](../hidden-bytes.md), unless the type says that it understands the stored bytes.
- **Tests:** `TestPaddingHidesNoLoss` and `TestARevertKeepsANameThatItReadsAsAnother`. Both failed without the fix.
