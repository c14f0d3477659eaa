# A replaced replica blocked a restore

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** A shard's servers were started empty, joined the replaced replica's group at its hello, and the restore asked for them to be
  started empty.
- **Cause:** An empty replica takes a seat from any sender, and a restore needed members with no seat.
- **Fix:** A restore takes members that have neither a state nor a leader. The first gives up its seat and founds the new group, whose leader then
  claims the others. The replaced replica's disk is not touched. Until a restore is ordered, the members name the sender, and `status` shows that.
- **Cost:** None.
- **Test:** `TestAReplacedReplicaDoesNotBlockARestore`, which was an expected failure, `TestAReplacedServerThatReturnsDoesNotBlockARestore` and
  `TestAnEmptyReplicaNamesTheStrangerThatSeatedIt`.
- **Notes:** The first fix only named the sender. Ignoring it would stop an empty member with an outdated list from finding the only survivor of its
  group, and the members cannot tell the two apart. An operator's restore is the order that they lacked.
- **What failed:** The test failed 7 times in 20 under load. It crashed the replica so soon after the founding that its disk showed no commit. The
  empty members then elected it, as they must a founder, and the group existed again. The test now writes first, as its neighbours do.
