# revoke-by-name-misses-older-credential

**Found by** a model testing the operator's tools. After an upgrade, `revoke admin ann` succeeded, and ann.json went on working.

**Cause.** Up to v0.5.0 every admin's certificate was named `operator`, whatever its file was called, and nothing lists them.

**Fix.** Nothing can tell whose such a file is, so the command no longer claims to. A new cluster's root certificate has a mark. Without it, and until
`admin operator` is revoked, revoking an admin by name does revoke that name, but fails and says how to end the older files.

**Cost.** On an upgraded cluster that command exits with 1 until the older files are replaced, even for an admin who has only a new one.

**Tests.** `TestOnlyAnUpgradedClusterHasUnnamedAdmins` and `TestRevokingAnAdminByNameFailsWhileOlderFilesAreValid`.
