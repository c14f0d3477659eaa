# Restoring everything left running nodes on another map

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** With managers from before a `shard add`, half of the keyed requests failed until each node was restarted.
- **Cause:** The nodes had a later map than the managers, and did not report it.
- **Fix:** That of [recover-forgets-healthy-shard](recover-forgets-healthy-shard.md).
- **Cost:** The same.
- **Test:** `TestRestoredManagersLearnALaterMapFromANode`.
