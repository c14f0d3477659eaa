# `up` advised a command and then stopped its cluster

- **Found by:** a tester, which is a model. With settings that named a secret, `placewell up` said to run `secret set`, and exited.
- **Cause:** Any failure of the first deploy ended the command, and a new cluster has no secrets.
- **Fix:** `up` keeps the cluster, and lists the commands that set the secrets and deploy. It also reads `PLACEWELL_CONFIG`, as the manual says.
- **Test:** `TestUpWaitsForTheSecretsThatItsSettingsName`.
