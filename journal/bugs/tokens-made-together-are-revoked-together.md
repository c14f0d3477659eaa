# tokens-made-together-are-revoked-together

**Found by** a model testing the operator's tools. Revoking one join token revoked all that were made in the same second.

**Cause.** A token was only a role, an expiry and a MAC.

**Fix.** Format `pw2` adds a random part. Earlier tokens still admit.

**Cost.** A manager of v0.5.0 rejects a new token.

**Test.** `TestTokensDifferAndEarlierOnesStillAdmit`.
