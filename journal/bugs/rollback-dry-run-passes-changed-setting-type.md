# A rollback's dry run passed a setting whose type had changed

- **Found by:** a model following an earlier lead.
- **How it showed:** `rollback --dry-run` said that every check passed. The rollback was dropped after 5 s, since the earlier binary rejected the serving value.
- **Cause:** The managers know which settings a binary takes, but only the binary can judge their values.
- **Fix:** If settings are carried, a dry run has a node run the earlier binary with them, in the role that starts no module. A real rollback does not wait for that.
- **What failed:** Refusing when a value's TOML type has changed would block rollbacks that work, since a decimal takes both a number and text. A first
  fix only said that the binary had not been asked, and still exited with 0.
- **Cost:** Such a dry run fails if no upgraded node can fetch and run the binary within 30 s.
- **Test:** `TestADryRunShowsTheEarlierBinaryItsSettings` fails without the fix. It replaces the test of the first fix's message.
