# A new generation held up every slot that had yet to move

- **Found by:** the model that wrote the moves, as a known cost.
- **How it showed:** After `recover` or `shard resume` in the middle of a move, the keys that were due to leave were refused for the rest of the move, which can take hours.
- **Cause:** A giver that went back may own slots that it had granted, and it could not tell which.
- **Fix:** It asks each taker which slots that one has. An answer from the same generation is proof, since such a taker refuses every earlier grant. Slots that were
  released and not yet granted are taken back by the same rule. A client that both shards turn away now asks the giver again.
- **Not chosen:** Barring slots only at the shard that stopped. A database can go back with no proof, and then only the operator's command says so.
- **Tests:** `TestSlotsThatHaveYetToMoveServeInANewGeneration`, `TestAGiverThatWentBackServesTheSlotsThatItsTakerLacks` and `TestAGenerationTakesBackTheSlotsThatAwaitTheirGrant`.
