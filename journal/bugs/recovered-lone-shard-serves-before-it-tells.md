# A shard that had forgotten its neighbour served before it told of its loss

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model fixing recovery, as what that fix had left.
- **How it showed:** A shard was recovered from a disk that was older than the first `shard add`. For about a second, lost records read as absent while
  the other shard replayed `done` for them.
- **Cause:** The shard took itself to be alone, so it had nobody to tell until the managers gave it the map.
- **Fix:** From a lone shard's loss until it is next given a map, it serves no client whose map is later than its own. The managers give it the map even if
  that has not changed. If the map has a second shard, even one that is being added, that one is told first.
- **Cost:** A `shard add` within a second of a lone shard's loss ends the stored answers.
- **Also:** `status` now has a `PROBLEM` line for a shard that serves nothing until it has told the others, and `await` waits for it.
- **Test:** `TestAShardThatHasForgottenItsNeighbourServesNothingUntilThatKnows`, `TestALoneShardIsUnsureOfThatFromALossUntilItIsGivenAMap`,
  `TestManagersConfirmThatARecoveredShardIsAlone` and `TestStatusNamesAShardThatIsWithheld`.
