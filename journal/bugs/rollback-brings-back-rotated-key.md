# A plain rollback brought back a rotated key

- **Found by:** a tester, which is a model. It set a key apart with the same binary, rotated it, and ran `rollback`. The leaked key opened the private route again.
- **Cause:** A rollback to the same binary counted as asking for the earlier file, whatever it held. That rule is for undoing a deploy of settings, but here `secret set` had replaced the text.
- **Fix:** While the serving file's secrets are apart, only `--with-settings` asks for that. Undoing a rollback has the same rule.
- **Test:** `TestNoRollbackToTheSameBinaryRevivesARotatedSecretUnasked`.
