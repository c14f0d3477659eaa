# A burst of large calls took quadratic time

- **Found by:** a model testing under stress.
- **How it showed:** 16,000 calls of 34 KB at once took 30 s, since every waiting sender was woken for each batch.
- **Fix:** Its case passes on the rebuilt code, in which senders wait in line and are woken only when their message is queued.
- **Test:** `TestBlockedSendersAreWokenOnlyWhenTheirMessageIsQueued`.
