# A build whose requests hung was called good

- **Found by:** a model, in an earlier round.
- **How it showed:** Half of the requests hung until their clients left, and the judge counted none of them.
- **Fix:** Its case passes on the rebuilt code, in which a request that hangs or is abandoned counts as lost.
- **Test:** `TestBadBuildsAreUndone`, row "half hang, and clients go".
