# fewer-shards-freeze-latest-instant

**Found by** a model testing the operator's tools.

**Symptom.** Two shards were restored into one. The target's latest instant stayed at the disaster, and the next default restore had 0 of 200 later records.

**Cause.** The catalog took every shard that had ever had a base to be needed, unless its removal was noted.

**Fix.** Each chain notes which shards it needs, as for [unshipped-new-shard-blocks-restore](unshipped-new-shard-blocks-restore.md). The former shard's chain is pruned in its turn.
A restored store can also use a removed shard's number again, so a removal counts only if it came after the note.

**Cost.** None. A backup that only v0.7.0 has written has no notes, and still needs `--at`.

**Test.** `TestAStoreThatIsRestoredIntoFewerShardsNeedsOnlyThose`.
