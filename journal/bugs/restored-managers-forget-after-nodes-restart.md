# Restored managers forgot a shard and a revocation that only the nodes knew of

- **Found by:** a model testing backups and recovery, as what two earlier fixes had left.
- **How it showed:** Managers were restored from before a `shard add`, the shards that they knew were lost, and every node had restarted. They went on
  without the healthy shard. A credential that was revoked after the backup worked again, if no store had kept the list.
- **Cause:** Nodes kept the map only in memory. They kept the revocations on disk, but the managers could not believe them, since one node could
  then shut out every member.
- **Fix:** A node saves the map, and the managers give each revocation a MAC under the cluster's key. Before its first status a node shows both to the
  leader. That takes the revocations whose MACs hold, and until its first cut it takes a later map.
- **A trap:** With the nodes stopped, the operator may rightly have reset or restored the store without shards that are gone. So a map from a disk is
  taken only if the known shards hold nothing, or if they hold no restore and a forgotten shard answers. A node never routes by it.
- **Cost:** A file on each node, 16 bytes and a second copy of the name for each revocation, and one more round trip when a node links to a leader,
  if it has restarted or anything is revoked.
- **No fix is possible** once every disk that knew of the change is lost, or for the time until the first node returns.
- **Test:** `TestRestoredManagersLearnALaterMapFromARestartedNode`, `TestRestoredManagersTakeOnlyTheirOwnRevocationsFromANode`, and on real processes
  `TestRestartedNodesRemindRestoredManagers`.
