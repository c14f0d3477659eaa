# Recovered managers forgot a healthy shard

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The managers and shard 1 were both recovered to before a `shard add`. Shard 2 vanished, and its records read their old values.
- **Cause:** The managers learnt the map only from shards that their own map led to. The nodes knew better, and never said.
- **Fix:** Each node reports its map. Until their first cut, restored managers take any map of a later store or with more shards. They refuse the cut,
  `reset`, `shard add` and `restore store` while they may yet learn of one.
- **Cost:** Each status carries the map. With every node stopped, the commands after a restore wait up to 5 s.
- **Test:** `TestRestoredManagersLearnALaterMapFromANode`.
- **Notes:** Maps are compared by generation and size, since a stale one can have a higher epoch. A node's map is ignored after the cut, since two
  stores that have both taken writes must not be merged. Nodes that have restarted [remember the map](restored-managers-forget-after-nodes-restart.md).
