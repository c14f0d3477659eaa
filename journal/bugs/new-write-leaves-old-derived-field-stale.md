# A new write did not reach a field that `down` derives

- **Found by:** a model trying to break the merge.
- **How it showed:** The new version blocked an account, the old one counted a visit, and the new one lifted the block. The old one still read it as blocked.
- **Cause:** The way down made the value from before the write by `up` alone, while the read had merged with the base. So the write seemed to change nothing.
- **Fix:** Both use the same merge.
- **Cost:** One more merge, when a write follows the old version's in a record that has a base.
- **Test:** `TestANewWriteAfterAnOldOneReachesAFieldThatDownDerives` failed before the fix.
