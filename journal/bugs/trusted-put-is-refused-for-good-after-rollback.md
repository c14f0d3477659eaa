# After one rollback, every later release refused to put a trusted value

- **Found by:** a tester, which is a model. A release added a field to a trusted type that encrypts itself with a nonce, and was rolled back. Later releases refused each `Put` that left the value unchanged, even in their own records. No release had this bug.
- **Cause:** [An earlier fix](settings-deploy-after-rollback-drops-trusted.md) kept every binary with the same edition of the type behind the build that was rolled back. Nothing ended that.
- **Fix:** Only the rollback's own binary stays behind. The next one is the newest, as in v0.9.0.
- **Cost:** That binary [drops what the later build had added](rebuilt-fix-drops-trusted.md), as in v0.9.0.
- **Rejected:** To allow the `Put`, and still keep the stored bytes in an `Update` of another field, would for ever leave the old key in a record that a rotation marks as done.
- **Test:** `TestAFixThatFollowsARollbackMovesATrustedValueToANewKey`.
