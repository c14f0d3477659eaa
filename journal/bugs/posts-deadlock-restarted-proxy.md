# POSTs deadlocked an HAProxy that had no plan

- **Found by:** a tester, which is a model.
- **How it showed:** HAProxy was reloaded while `placewell haproxy` was down, and more clients sent `POST`s than it had connections. It served nothing more, even once the command was back.
- **Cause:** Requests that waited for their second pass held every connection. The rule that keeps room for them took its bound from the plan.
- **Fix:** With no plan, [the file measures the limit itself](../second-pass-for-all.md#at-the-limit-on-connections). Near the limit, a connection's first request needs no second pass.
- **Test:** `TestClientsCannotCrowdOutTheirOwnSecondPass`, with and without a plan, on new and on used connections.
