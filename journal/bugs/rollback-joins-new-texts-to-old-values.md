# A rollback served settings that nobody deployed, or a revoked key

- **Found by:** the models that fixed testers' finds in this area, by reading.
- **How it showed:** A bad deploy replaced the user `owner` by `guest`, and narrowed its mode. The rollback kept the new name with the old mode. And a rollback restored a revoked key whose setting the release had removed.
- **Cause:** With secrets not apart, the runtime guessed that a replaced text was a key which had nothing to do with its neighbours, and that a removed one was no key.
- **Fix:** A rollback serves one of the two files as it is, and every removed text counts. [A deploy that leaves it neither is refused](../secrets-apart.md#refusing-the-deploy).
- **Tests:** `TestARollbackThatKeepsTextsServesAFileThatSomebodyDeployed` and `TestTheRollbackOfABinaryServesNoSettingsThatNobodyDeployedWithIt`.
