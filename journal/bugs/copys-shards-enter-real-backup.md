# The shards that a rehearsal added or removed counted in the real backup

- **Found by:** a model testing backups, for an added shard, and one that read the code, for a removed one.
- **How it showed:** A shard that a marked copy formed later shipped to the real target. A copy's note of a removal made the real store's latest instant one that lacked that shard.
- **Cause:** Neither chain said whose it was.
- **Fix:** An added shard is only in [its own cluster's history](clone-from-before-restore-keeps-shipping.md). The note of a removal names the chain of the shard that wrote it, and is in that one's histories.
- **Cost:** One more empty object for each note.
- **Test:** `TestShardsThatACopyAddsOrRemovesAreNoPartOfTheOriginal`, which failed without the fix, and passed 20 times under the race detector on busy cores.
