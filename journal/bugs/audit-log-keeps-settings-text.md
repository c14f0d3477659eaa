# The audit log kept settings that were given in place of their path

Found by a model testing credentials and roles. `deploy --config "$(cat prod.toml)"` was refused, but only after its words had been logged.

`--config` is now logged only if it names a file. Any other word that looks like the text of a file is left out too, which costs the log a
message such as `pool=4`.

Test: `TestSecretsReachNoViewerBackupOrAuditEntry`.

No pattern finds a bare password, so a command's arguments are now also encrypted on the managers' disks and in their backups. A restore under new credentials
needs [the former one](new-credentials-blank-audit-log.md) to read them. The test was seen to fail without that.

The leader's own output had them too, and so did the servers' words for a request, such as `drain "NAME"`. Those words are now encrypted from their first name on, and the output
leaves out every argument. So the copy that outlasts a restore says who gave which command, but not for which machine.
`TestTheLeaderPrintsNoArgumentOfACommand` was an expected failure before that.
It passed 20 times under load.
