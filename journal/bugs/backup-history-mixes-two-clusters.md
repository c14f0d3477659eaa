# A history of the backup had the shards of two clusters

- **Found by:** a model testing backups, as a lead. Tests of the archive then showed it.
- **How it showed:** Shard 2 was down, and a clone from snapshots went on with its chain. The original's history then had its own shard 1 beside the clone's shard 2, and the target did not count as contested.
- **Cause:** A history listed its chains, and nothing said who had written them since.
- **First fix:** A leader that has added commits notes in the chain where it began, and for which history it writes. Another history ends there if the two cannot be one cluster's.
  A history that has forked also ends each chain that its managers have not seen since. A shard now objects to any note that claims to have left its chain.
- **Rejected on paper:** To end a chain wherever another note lists it. A clone that joined the chain and wrote nothing would have ended the real backup for good.
- **Cost:** One empty object for each leader and history. Chains that earlier builds wrote have none.
- **What that left:** If no other shard of the clone reached the target, it kept the original's very note, and the history still mixed the two. With every shard down, the original restored the clone's records unasked.
- **Fix:** [Chains name the managers' leadership](../backup-leaderships.md), and the inference over notes is gone.
- **Test:** `TestACloneOfOnlyAShardThatIsDownIsNoPartOfTheOriginal` was the expected failure. `TestACloneOfAStoreThatIsAllDownIsNotRestoredUnasked` and `TestALeaderThatWasInterruptedTakesNoChain` fail without the rule too.
- **On real processes:** A clone in another network namespace wrote 12 records to one of two shards, and 30 to a store of one. The original's restore had its own 100 records and none of those. The second run had to name its history.
