# misspelt-revoke-succeeds

**Found by** reading the manual of v0.6.0, which admitted it. `revoke admin bop` said "revoked", and bob kept his access.

**Cause.** Credentials are made offline, so the managers had no list of names.

**Fix.** The leader logs each name that it has seen. `revoke` of any other name still revokes it, since it may be right and unused, but exits with 1.
Having `placewell credential` register a name would have been exact, but it would make an offline command dial the cluster.

**Tests.** `TestALaterLeaderTellsAMisspeltNameFromOneThatWasUsed`, `TestAnOperatorRevokesCredentials`.
