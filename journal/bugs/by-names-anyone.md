# by-names-anyone

**Found by** a model checking v0.6.0 from outside. The credential `ci` deployed with `--by alice@finance`, and `history` named only Alice.

**Fix.** The leader logs the name in the certificate with each rollout, and `history` and the dashboard show "ci for alice@finance".

**Test.** `TestHistoryNamesTheCredentialWhoeverItClaimsToActFor`.
