# An interrupted restore of two shards could not be repeated

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The second shard died before it was opened. The first took a client's write, and the repeat was refused for good.
- **Cause:** Shards were opened one by one, and a repeat could only start over, which a used shard forbids.
- **Fix:** No shard opens until all have recorded that they have every page. A repeat with the same file then only opens the rest.
- **Cost:** One more round of commands.
- **Test:** `TestARestoreThatHasOpenedOneShardCanBeRepeated`.
