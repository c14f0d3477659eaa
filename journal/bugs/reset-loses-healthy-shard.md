# `shard reset` gave up a healthy shard

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** After managers were restored from before a `shard add`, a reset gave shard 1 every slot. Shard 2's records read as absent.
- **Cause:** The nodes had a later map than the managers, and did not report it.
- **Fix:** That of [recover-forgets-healthy-shard](recover-forgets-healthy-shard.md).
- **Cost:** The same.
- **Test:** `TestRestoredManagersLearnALaterMapFromANode`.
