# A rollback's dry run passed a setting whose type had changed

- **Found by:** a model following an earlier lead.
- **How it showed:** `rollback --dry-run` said that every check passed. The rollback was dropped after 5 s, since the earlier binary rejected the serving value.
- **Cause:** The managers know which settings a binary takes, but only the binary can judge their values.
- **Fix:** The dry run says that the binary has not been shown those settings. It still exits with 0, so the tester's script still fails.
- **What failed:** Refusing when a value's TOML type has changed would block rollbacks that work, since a decimal takes both a number and text.
- **Cost:** None.
- **Test:** `TestADryRunOfARollbackSaysWhatItDidNotCheck` failed before the fix.
