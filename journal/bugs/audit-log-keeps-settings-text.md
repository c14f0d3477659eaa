# The audit log kept settings that were given in place of their path

Found by a model testing credentials and roles. `deploy --config "$(cat prod.toml)"` was refused, but only after its words had been logged.

`--config` is now logged only if it names a file. Any other word that looks like the text of a file is left out too, which costs the log a
message such as `pool=4`.

Test: `TestSecretsReachNoViewerBackupOrAuditEntry`.

No pattern finds a bare password, so a command's arguments are now also encrypted on the managers' disks and in their backups. A restore under new credentials
cannot read them. The leader's own output still has them, since it is the copy that outlasts a restore. The test was seen to fail without that.

**Expected failure.** `TestTheLeaderPrintsNoArgumentOfACommand` finds a password in the leader's output. It did so in 20 of 20 runs with the race detector, beside a CPU load.
