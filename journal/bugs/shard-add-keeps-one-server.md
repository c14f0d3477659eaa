# `shard add` took over a shard by one of its three servers

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The map kept only that server, and the shard was out of reach once it died.
- **Cause:** The list was taken as given.
- **Fix:** A list that differs from the shard's own members is refused, and the error gives them.
- **Cost:** None.
- **Test:** `TestShardAddTakesOverAShardOnlyByAllItsServers`.
