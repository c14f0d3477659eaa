# The audit log kept settings that were given in place of their path

Found by a model testing credentials and roles. `deploy --config "$(cat prod.toml)"` was refused, but only after its words had been logged.

`--config` is now logged only if it names a file. Any other word that looks like the text of a file is left out too, which costs the log a
message such as `pool=4`.

Test: `TestSecretsReachNoViewerBackupOrAuditEntry`.
