# A rollback revived a rotated key whose setting was renamed

- **Found by:** a tester, which is a model. A release renamed `Key` to `Token`, and the key was rotated. A plain `rollback`, and the runtime's own, let the leaked key in again.
- **Cause:** A text did not count as withdrawn if the serving binary did not know its setting. The test that was meant for this used a binary that still knew the old name.
- **Fix:** A text counts as withdrawn once it has left its place, whatever the serving binary knows.
- **Cost:** A judged deploy that renames such a setting [is refused](../secrets-apart.md#refusing-the-deploy) until the secrets are apart.
- **Tests:** `TestATextIsWithdrawnWhateverItsSettingIsNowCalled`, `TestNoRollbackRevivesARotatedSecretWhoseSettingWasRenamed`, and the row "the key has another name" of `TestABadReleaseThatRotatesAKeyAndReshapesItsSettingsIsRolledBack`.
