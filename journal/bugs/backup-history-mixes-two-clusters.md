# A history of the backup had the shards of two clusters

- **Found by:** a model testing backups, as a lead. Tests of the archive then showed it. It has not been run on real processes.
- **How it showed:** Shard 2 was down, and a clone from snapshots went on with its chain. The original's history then had its own shard 1 beside the clone's shard 2, and the target did not count as contested.
- **Cause:** A history listed its chains, and nothing said who had written them since.
- **Fix:** A leader that has added commits notes in the chain where it began, and for which history it writes. Another history ends there if the two cannot be one cluster's.
  A history that has forked also ends each chain that its managers have not seen since. A shard now objects to any note that claims to have left its chain.
- **Rejected on paper:** To end a chain wherever another note lists it. A clone that joined the chain and wrote nothing would have ended the real backup for good.
- **Cost:** One empty object for each leader and history. Chains that earlier builds wrote have none.
- **Still open:** If no other shard of the clone reaches the target, it keeps the original's very note, and the history still mixes the two until the real shard returns.
  A mark that each leading manager draws and gives its shards could tell them apart. That has not been tried.
- **Test:** `TestAChainThatACloneTookWhileItsShardWasDownEndsThereForTheOriginal` and the two after it failed without the fix. `TestACloneOfOnlyAShardThatIsDownIsNoPartOfTheOriginal` is an expected failure.
