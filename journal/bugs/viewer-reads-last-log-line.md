# A viewer read a secret in a process's last words

Found by a model testing credentials and roles. A `log.Fatal` in `open` quoted a setting. The line was in a viewer's `status` and `history`, and in the clear on
the managers' disks and in their backup.

Secrets were hidden by pattern, and that line had no pattern applied. Now the managers mark all of a program's words as they arrive from a node.
A marked part is encrypted in every write to their log, and withheld from every role but admin and deployer. Viewers lose those causes. What
v0.7.0 logged stays as it is, and the leading manager's own output still has the words.

Tests: `TestSecretsReachNoViewerBackupOrAuditEntry` and `TestAQuoteIsSealedAndShownByRole`.
