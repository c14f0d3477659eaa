# An automatic rollback served a grant that nobody deployed

- **Found by:** a tester, which is a model. A bad release gave a guest a read-only grant and reworded a banner. After the runtime's rollback, the guest could write. No release had this bug.
- **Cause:** The earlier binary got the serving file, less the lines that it did not know.
- **Fix:** That step is gone, and so is the one that gave it the whole serving file. [The journal](../restarts.md#the-earlier-binary-with-the-serving-settings) says why. Such a rollback is refused, as in v0.9.0.
- **Test:** `TestTheRollbackOfABinaryServesNoSettingsThatNobodyDeployedWithIt`.
