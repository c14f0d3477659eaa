# A restore under new credentials revoked the new admin

- **Found by:** a model testing recovery.
- **How it showed:** A cluster had run `revoke admin operator`. After `init` and `restore managers`, the new `admin.json` was refused as revoked.
- **Cause:** Revocations count by name, and the backup's applied to the new authority's certificates too.
- **Fix:** Each revocation carries [a proof](restored-managers-forget-after-nodes-restart.md) under the cluster's key. The managers ignore logged ones whose proof is of another key.
- **Cost:** None.
- **Test:** `TestARestoreUnderNewCredentialsRevokesNoneOfThem`.
