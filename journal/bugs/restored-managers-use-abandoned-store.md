# Restored managers went back to a store that had been given up

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** Managers from before a `shard forget` served the old store's values, and a key ran twice.
- **Cause:** The nodes had a later map than the managers, and did not report it.
- **Fix:** That of [recover-forgets-healthy-shard](recover-forgets-healthy-shard.md).
- **Cost:** The same.
- **Test:** `TestRestoredManagersLearnALaterMapFromANode`.
