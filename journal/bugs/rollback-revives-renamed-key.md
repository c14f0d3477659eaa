# A rollback revived a rotated key whose setting was renamed

- **Found by:** a tester, which is a model. A release renamed `Key` to `Token`, and the key was rotated. A plain `rollback`, and the runtime's own, let the leaked key in again.
- **Cause:** A text did not count as withdrawn if the serving binary did not know its setting. The test that was meant for this used a binary that still knew the old name.
- **Fix:** Such a text counts if the serving settings have a new text in a new place. A renaming that keeps the text still rolls back.
- **Cost:** A bad release that removes one text setting and adds another now waits for an operator, unless the earlier file's secrets are apart. Nothing tells it from a renaming.
- **Left:** A text whose setting is gone and has no successor is restored, since a banner and a retired key look alike.
- **Tests:** `TestATextIsWithdrawnWhateverItsSettingIsNowCalled`, `TestNoRollbackRevivesARotatedSecretWhoseSettingWasRenamed`, and the row "the key has another name" of `TestAKeyStaysRotatedWhenAnotherTextIsTheFault`.
